# Trains a PyTorch job on four nodes, and brings it through a faulty chip with nobody's help. It goes beside the chart,
# installed as `audit` with service.cordon=true. These files were validated, but have never run on a cluster.
#     kubectl create configmap train --from-file job.yaml --from-file launch.sh
#     kubectl create secret generic supervisor --from-file secrets/operator-supervisor
#     kubectl apply -f supervise.yaml
apiVersion: v1
kind: ServiceAccount
metadata: {name: supervisor}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: supervisor}
rules: [{apiGroups: [batch], resources: [jobs], verbs: [create, get, list, watch, delete]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: supervisor}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: supervisor}
subjects: [{kind: ServiceAccount, name: supervisor}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: supervisor}
rules: [{apiGroups: [""], resources: [nodes], verbs: [list]}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: supervisor}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: supervisor}
subjects: [{kind: ServiceAccount, name: supervisor, namespace: default}]
---
apiVersion: v1
kind: Service
metadata: {name: train}
spec: {clusterIP: None, publishNotReadyAddresses: true, selector: {app: train}}
---
apiVersion: batch/v1
kind: Job
metadata: {name: supervisor}
spec:
  podReplacementPolicy: Failed
  podFailurePolicy: # Exit code 1 asks for a person.
    rules: [{action: FailJob, onExitCodes: {operator: In, values: [1, 2]}}]
  template:
    spec:
      serviceAccountName: supervisor
      restartPolicy: Never
      enableServiceLinks: false
      securityContext: {runAsUser: 1000} # the chart's agent.user
      containers:
        - name: supervise
          image: YOUR-REGISTRY/train # your script, with replayaudit and kubectl installed
          command: [replayaudit, supervise, first, --need=4, --folder=/runs/first/replayaudit]
          args:
            # Give this label to the nodes that the job may have to itself, spares included.
            - --hosts-from=kubectl get nodes -l pool=train --field-selector spec.unschedulable=false --no-headers -o custom-columns=:metadata.name
            - --
            - sh
            - /train/launch.sh
          env:
            - {name: REPLAYAUDIT_SERVICE, value: "audit-0.audit:7300,audit-1.audit:7300,audit-2.audit:7300"}
            - {name: REPLAYAUDIT_CREDENTIAL, value: /credential}
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_UID, valueFrom: {fieldRef: {fieldPath: metadata.uid}}}
          volumeMounts:
            - {name: train, mountPath: /train}
            - {name: credential, mountPath: /credential, readOnly: true}
            - {name: runs, mountPath: /runs}
      volumes:
        - {name: train, configMap: {name: train}}
        - {name: credential, secret: {secretName: supervisor}}
        - {name: runs, persistentVolumeClaim: {claimName: runs}}
