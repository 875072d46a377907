{{- include "airpact.checkZones" . }}
{{- range $node, $place := .Values.nodes }}
{{- $labels := include "airpact.nodeLabels" (list $.Values.provider $node) }}
---
# Each node has a set of its own, so that it keeps its zone and mounts only its own keys.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $node }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $node }}
  replicas: 1
  # A rolling update would not look at the other nodes, or at the budget below. deploy/roll evicts the pods instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 25
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      {{- $selector := deepCopy $.Values.nodeSelector }}
      {{- with $place.zone }}
      {{- $_ := set $selector "topology.kubernetes.io/zone" . }}
      {{- end }}
      nodeSelector: {{ toJson $selector }}
      tolerations: {{ toJson $.Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "airpact.labels" $ }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: {{ quote $.Values.image }}
          args:
            - node
            - --dir=/node
            - --settings=/settings
            {{- with $place.zoneID | default $place.zone }}
            - {{ print "--zone=" . | quote }}
            {{- end }}
          env: {{ toJson $.Values.env }}
          envFrom: {{ toJson $.Values.envFrom }}
          ports:
            - {name: api, containerPort: {{ $.Values.port }}}
            - {name: peers, containerPort: {{ add1 $.Values.port }}}
          # A node listens only once it has opened its data.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # Load balancers take a moment to hear that a pod is stopping.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /settings, readOnly: true}
            - {name: state, mountPath: /node}
            - {name: data, mountPath: /node/data}
            {{- range $.Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - name: settings
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: {name: {{ $node }}}
              {{- with $.Values.tlsSecret }}
              # A later source replaces the files of an earlier one.
              - secret:
                  name: {{ quote . }}
                  items: [{key: tls.crt, path: api.crt}, {key: tls.key, path: api.key}]
              {{- end }}
        {{- range $.Values.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    {{- range list "state" "data" }}
    - metadata: {name: {{ . }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ get $.Values.storage . }}}}
    {{- end }}
{{- end }}
---
# A count, unlike maxUnavailable, also misses a node whose pod does not exist.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Values.provider }}
  labels: {{ include "airpact.labels" . }}
spec:
  minAvailable: {{ sub (len .Values.nodes) 1 }}
  selector:
    matchLabels: {{ include "airpact.labels" . }}
