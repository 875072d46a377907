{{- define "airpact.labels" -}}
{app.kubernetes.io/name: airpact, app.kubernetes.io/instance: {{ quote .Values.provider }}}
{{- end }}

{{- define "airpact.override" -}}
{{- $settings := deepCopy .Values.settings }}
{{- if .Values.backup.store }}
{{- $_ := set $settings "backup" (omit .Values.backup "credentialsSecret") }}
{{- end }}
{{- toJson $settings }}
{{- end }}
