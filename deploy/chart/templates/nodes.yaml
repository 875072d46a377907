apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Values.provider }}
  labels: {{ include "airpact.labels" . }}
spec:
  serviceName: {{ .Values.provider }}-pods
  replicas: {{ .Values.nodes }}
  ordinals: {start: 1}
  # If all have stopped, none is ready until it has heard from its siblings. So they must start together.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{ include "airpact.labels" . }}
  template:
    metadata:
      labels: {{ include "airpact.labels" . }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 25
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.spreadBy }}
              labelSelector:
                matchLabels: {{ include "airpact.labels" . }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: {{ quote .Values.image }}
          args:
            - node
            - --dir=/node
            - --settings=/settings/$(NODE)
            - {{ print "--override=" (include "airpact.override" .) | quote }}
          env:
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          {{- with .Values.backup.credentialsSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          ports:
            - {name: api, containerPort: {{ .Values.port }}}
            - {name: peers, containerPort: {{ add1 .Values.port }}}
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
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /settings, readOnly: true}
            - {name: state, mountPath: /node}
            - {name: data, mountPath: /node/data}
      volumes:
        # Pods of one set cannot each name a Secret, and a subPath would not be renewed. So each has its siblings' too.
        - name: settings
          projected:
            defaultMode: 288 # 0440
            sources:
              {{- range until (int .Values.nodes) }}
              {{- $node := printf "%s-%d" $.Values.provider (add1 .) }}
              - secret:
                  name: {{ $node }}
                  optional: true # Most nodes lack some of these.
                  items:
                    {{- range splitList " " "node.json node.key node.key.next api.crt api.key first-charter.json charter.json token-server.json issuer.key found" }}
                    {{- if not (and $.Values.tlsSecret (hasPrefix "api." .)) }}
                    - {key: {{ . }}, path: {{ $node }}/{{ . }}}
                    {{- end }}
                    {{- end }}
              {{- with $.Values.tlsSecret }}
              - secret:
                  name: {{ quote . }}
                  items: [{key: tls.crt, path: {{ $node }}/api.crt}, {key: tls.key, path: {{ $node }}/api.key}]
              {{- end }}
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
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Values.provider }}
  labels: {{ include "airpact.labels" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "airpact.labels" . }}
