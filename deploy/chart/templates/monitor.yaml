{{- if .Values.monitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Values.provider }}
  labels: {{ toJson .Values.monitor.labels }}
spec:
  # The alerts look for the job airpact.
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{ include "airpact.labels" . }}
  podMetricsEndpoints:
    - {port: api, path: /metrics, scheme: https, tlsConfig: {{ toJson .Values.monitor.tlsConfig }}}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Values.provider }}
  labels: {{ toJson .Values.monitor.labels }}
spec:
  {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
