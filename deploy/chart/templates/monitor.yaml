{{- if .Values.monitor.enabled }}
{{- /* The operator gives a PodMonitor's targets this job. Each rule is held to it, or a second release's nodes would stand in for these. */}}
{{- $job := printf "job=\"%s/%s\"" .Release.Namespace .Values.provider }}
{{- $rules := regexReplaceAll "airpact_[a-z0-9_]+" (.Files.Get "alerts.yml") (printf "${0}{%s}" $job) }}
{{- $rules = $rules | replace (printf "{%s}{" $job) (printf "{%s," $job) | replace "job=\"airpact\"" $job | fromYaml }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Values.provider }}
  labels: {{ toJson .Values.monitor.labels }}
spec:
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
  groups:
    {{- required "alerts.yml must be a link to deploy/alerts.yml" $rules.groups | toYaml | nindent 4 }}
    - name: airpact-pods
      rules:
        - alert: AirpactPodMissing
          # A pod that cannot be scheduled has no address, so it is no target that could be down.
          expr: (count(up{ {{- $job -}} }) or vector(0)) < {{ len .Values.nodes }}
          for: 2m
          labels: {severity: ticket}
          annotations:
            summary: "A node of {{ .Values.provider }} has no running pod"
{{- end }}
