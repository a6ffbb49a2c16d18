{{/* Every node, as HOST:7300,... */}}
{{- define "replayaudit.service" -}}
{{- range $i := until (int .Values.service.nodes) -}}
{{ if $i }},{{ end }}{{ $.Release.Name }}-{{ $i }}.{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:7300
{{- end -}}
{{- end -}}

{{/* Every node, as NAME=HOST:7301,... */}}
{{- define "replayaudit.cluster" -}}
{{- range $i := until (int .Values.service.nodes) -}}
{{ if $i }},{{ end }}{{ $.Release.Name }}-{{ $i }}={{ $.Release.Name }}-{{ $i }}.{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:7301
{{- end -}}
{{- end -}}

{{- define "replayaudit.locked" -}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end -}}
