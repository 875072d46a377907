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
{{- range $node, $_ := .Values.nodes }}
{{- $labels := include "airpact.nodeLabels" (list $.Values.provider $node) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $node }}
  labels: {{ $labels }}
  annotations: {{ toJson $.Values.nodeService.annotations | replace "NODE" $node }}
spec:
  type: {{ $.Values.nodeService.type }}
  # A node becomes ready only by hearing from its peers.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: api, port: {{ $.Values.port }}, targetPort: api}
    - {name: peers, port: {{ add1 $.Values.port }}, targetPort: peers}
{{- end }}
