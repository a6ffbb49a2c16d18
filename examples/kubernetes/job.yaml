# One start of the job, or one team of replayers. launch.sh fills in its name, its nodes and the supervisor's variables.
apiVersion: batch/v1
kind: Job
metadata: {name: train}
spec:
  completionMode: Indexed
  completions: 4
  parallelism: 4
  backoffLimitPerIndex: 0 # The supervisor restarts it. The other pods end by themselves, after their rescue.
  template:
    metadata: {labels: {app: train}}
    spec:
      subdomain: train
      restartPolicy: Never
      enableServiceLinks: false
      securityContext: {runAsUser: 1000}
      containers:
        - name: train
          image: YOUR-REGISTRY/train
          command: [torchrun, "--nnodes=$(NODES)", --nproc-per-node=8, "--node-rank=$(JOB_COMPLETION_INDEX)", "--master-addr=$(JOB)-0.train"]
          args: [-m, replayaudit.launch, train.py, /runs/first]
          env:
            - {name: REPLAYAUDIT_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: REPLAYAUDIT_SPOOL, value: /spool}
          resources:
            limits: {nvidia.com/gpu: "8"} # a whole node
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
