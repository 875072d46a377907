apiVersion: v1
kind: Service
metadata:
  name: {{ .Values.provider }}
  labels: {{ include "airpact.labels" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ include "airpact.labels" . }}
  ports: [{name: api, port: 443, targetPort: api, appProtocol: https}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Values.provider }}-pods
  labels: {{ include "airpact.labels" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "airpact.labels" . }}
{{- range until (int .Values.nodes) }}
{{- $node := printf "%s-%d" $.Values.provider (add1 .) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $node }}
  labels: {{ include "airpact.labels" $ }}
  annotations: {{ toJson $.Values.nodeService.annotations | replace "NODE" $node }}
spec:
  type: {{ $.Values.nodeService.type }}
  # A node becomes ready only by hearing from its peers.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ $node }}}
  ports:
    - {name: api, port: {{ $.Values.port }}, targetPort: api}
    - {name: peers, port: {{ add1 $.Values.port }}, targetPort: peers}
{{- end }}
