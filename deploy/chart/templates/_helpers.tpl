{{- define "airpact.labels" -}}
{app.kubernetes.io/name: airpact, app.kubernetes.io/instance: {{ quote .Values.provider }}}
{{- end }}

{{/* This takes a list of the provider and the node. */}}
{{- define "airpact.nodeLabels" -}}
{app.kubernetes.io/name: airpact, app.kubernetes.io/instance: {{ first . | quote }}, app.kubernetes.io/component: {{ last . | quote }}}
{{- end }}

{{- define "airpact.checkZones" -}}
{{- $counts := dict }}
{{- range .Values.nodes }}
{{- with .zone }}
{{- $_ := set $counts . (add1 (get $counts . | default 0)) }}
{{- end }}
{{- end }}
{{- range $zone, $count := $counts }}
{{- if and (gt (len $.Values.nodes) 2) (gt $count 1) (ge (mul 2 $count) (len $.Values.nodes)) }}
{{- fail (printf "nodes: %s has %d of %d, so its loss would stop the provider" $zone $count (len $.Values.nodes)) }}
{{- end }}
{{- end }}
{{- end }}
