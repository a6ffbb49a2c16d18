{{- $labels := dict "app.kubernetes.io/name" "replayaudit" "app.kubernetes.io/instance" .Release.Name | toJson }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # No node is ready until they have found each other.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: api, port: 7300}
    - {name: peer, port: 7301}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.service.nodes }}
  # A cold start waits for every node. Upgrades still go one node at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      enableServiceLinks: false
      {{- if .Values.service.cordon }}
      serviceAccountName: {{ .Release.Name }}
      {{- end }}
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      containers:
        - name: node
          image: {{ .Values.image }}
          args:
            - serve
            - --data=/data
            - --credential=/credential
            - --name=$(POD)
            - --listen=:7300
            - --peer-listen=:7301
            - --cluster={{ include "replayaudit.cluster" . }}
            - --log-json
            {{- if .Values.service.cordon }}
            - --cordon
            {{- end }}
            {{- range .Values.service.flags }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: XDG_STATE_HOME, value: /state}
          ports:
            - {name: api, containerPort: 7300}
            - {name: peer, containerPort: 7301}
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            timeoutSeconds: 3
          resources: {{ toJson .Values.service.resources }}
          {{ include "replayaudit.locked" . }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: state, mountPath: /state}
            - {name: credential, mountPath: /credential, readOnly: true}
      volumes:
        # For the high-water mark. It lasts as long as the pod.
        - {name: state, emptyDir: {}}
        - name: credential
          secret: {secretName: {{ .Values.service.credentialSecret }}, defaultMode: 288}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: {{ .Values.service.storage }}}
