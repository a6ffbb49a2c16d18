# An unchanged training script on four nodes, beside the chart installed as `audit` with service.cordon=true.
# When a chip is named the job stops itself, and the service cordons its node, so that new pods land elsewhere.
apiVersion: v1
kind: Service
metadata:
  name: train
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {batch.kubernetes.io/job-name: train}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 4
  parallelism: 4
  backoffLimit: 40
  template:
    spec:
      subdomain: train
      restartPolicy: Never
      enableServiceLinks: false
      securityContext: {runAsUser: 1000} # the chart's agent.user
      containers:
        - name: train
          image: YOUR-REGISTRY/train # your script, with replayaudit installed
          command: [torchrun, --nnodes=4, --nproc-per-node=8, "--node-rank=$(JOB_COMPLETION_INDEX)", --master-addr=train-0.train]
          args: [-m, replayaudit.launch, train.py, /runs/first]
          env:
            - {name: REPLAYAUDIT_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: REPLAYAUDIT_SERVICE, value: "audit-0.audit:7300,audit-1.audit:7300,audit-2.audit:7300"}
            - {name: REPLAYAUDIT_SPOOL, value: /spool}
            - {name: REPLAYAUDIT_CREDENTIAL, value: /credential}
            # After a naming, a restart is refused until some checkpoint is out of doubt; see docs/runbook.md.
            - {name: REPLAYAUDIT_RESUME, value: recommended}
          resources:
            limits: {nvidia.com/gpu: "8"}
          volumeMounts:
            - {name: spool, mountPath: /spool}
            - {name: credential, mountPath: /credential, readOnly: true}
            - {name: runs, mountPath: /runs}
            - {name: memory, mountPath: /dev/shm}
      volumes:
        - {name: spool, hostPath: {path: /var/lib/replayaudit-spool, type: Directory}}
        - {name: credential, hostPath: {path: /etc/replayaudit/credential, type: Directory}}
        - {name: runs, persistentVolumeClaim: {claimName: runs}}
        - {name: memory, emptyDir: {medium: Memory}}
