{{- if .Values.agent.enabled }}
{{- $labels := dict "app.kubernetes.io/name" "replayaudit-agent" "app.kubernetes.io/instance" .Release.Name | toJson }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
spec:
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      enableServiceLinks: false
      securityContext: {runAsUser: {{ .Values.agent.user }}}
      nodeSelector: {{ toJson .Values.agent.nodeSelector }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      containers:
        - name: agent
          image: {{ .Values.image }}
          args:
            - agent
            - --spool=/spool
            - --credential=/credential
            - --service={{ include "replayaudit.service" . }}
          {{ include "replayaudit.locked" . }}
          volumeMounts:
            - {name: spool, mountPath: /spool}
            - {name: credential, mountPath: /credential, readOnly: true}
            {{- range .Values.agent.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - name: spool
          hostPath: {path: {{ .Values.agent.spool }}, type: Directory}
        - name: credential
          hostPath: {path: {{ .Values.agent.credential }}, type: Directory}
        {{- range .Values.agent.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
