# Three servers, eight workers and an operator, with the images of the Dockerfile. The tests check this file against
# Kubernetes' schema, but it has never run on a cluster. Set the images, the sizes and the script, and use a new
# namespace for each run.
#
# Each pod waits for its own bundle and keeps it on a volume, so no worker can read another host's key:
#
#   kubectl apply --filename kubernetes.yaml
#   kubectl exec operator-0 -- pullpush init night/cluster.toml --rounds 600 \
#       --servers "main=$(echo server-{0..2}.pullpush)" --workers "main=$(echo worker-{0..7})" -- python /code/train.py
#   for host in server-{0..2}.pullpush worker-{0..7}; do
#       kubectl exec operator-0 -- tar -c -C "night/bundles/$host" . |
#           kubectl exec --stdin "${host%.*}" --container receive -- sh -c 'cd /bundle/night && tar -x && touch ../copied'
#   done
#   kubectl exec operator-0 -- pullpush check night/cluster.toml --wait-seconds 300
#   kubectl exec operator-0 -- pullpush wait night/cluster.toml
#
# Archive the run before you delete the namespace, which deletes the volumes.
apiVersion: v1
kind: Service
metadata:
  name: pullpush
spec:
  clusterIP: None
  publishNotReadyAddresses: true # A server resolves its own name before it listens.
  selector: {app: pullpush, role: server}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: server
spec:
  serviceName: pullpush
  replicas: 3
  podManagementPolicy: Parallel # No server is ready without a majority.
  selector:
    matchLabels: {app: pullpush, role: server}
  template:
    metadata:
      labels: {app: pullpush, role: server}
    spec:
      automountServiceAccountToken: false
      shareProcessNamespace: true # The pause container then reaps orphaned processes.
      securityContext: {runAsUser: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: pullpush, role: server}
      initContainers:
        - name: receive
          image: pullpush-server
          command: [sh, -c, "mkdir -p -m 700 /bundle/night; until [ -e /bundle/copied ]; do sleep 1; done"]
          volumeMounts: [{name: bundle, mountPath: /bundle}]
      containers:
        - name: server
          image: pullpush-server
          workingDir: /bundle/night
          resources:
            requests: {cpu: "4", memory: 8Gi}
          volumeMounts: [{name: bundle, mountPath: /bundle}, {name: state, mountPath: /state}]
  volumeClaimTemplates:
    - metadata: {name: bundle} # It also holds the rounds.
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
    - metadata: {name: state} # It shows that the other volume once had rounds.
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: server
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: pullpush, role: server}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: worker
spec:
  serviceName: pullpush
  replicas: 8
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: pullpush, role: worker}
  template:
    metadata:
      labels: {app: pullpush, role: worker}
    spec:
      automountServiceAccountToken: false
      shareProcessNamespace: true
      securityContext: {runAsUser: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      initContainers:
        - name: receive
          image: pullpush-worker
          command: [sh, -c, "mkdir -p -m 700 /bundle/night; until [ -e /bundle/copied ]; do sleep 1; done"]
          volumeMounts: [{name: bundle, mountPath: /bundle}]
      containers:
        - name: worker
          image: pullpush-worker # Add /code/train.py to it, and mount the shards.
          workingDir: /bundle/night
          # A StatefulSet would restart a script that has finished.
          command: [sh, -c, "pullpush workers cluster.toml -- python /code/train.py && exec sleep infinity"]
          env: [{name: XDG_STATE_HOME, value: /bundle/state}]
          resources:
            limits: {nvidia.com/gpu: 1}
          volumeMounts: [{name: bundle, mountPath: /bundle}, {name: shared-memory, mountPath: /dev/shm}]
      volumes:
        - name: shared-memory # For a DataLoader's processes.
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: bundle}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: operator
spec:
  serviceName: pullpush
  selector:
    matchLabels: {app: pullpush, role: operator}
  template:
    metadata:
      labels: {app: pullpush, role: operator}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsUser: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: operator
          image: pullpush-worker
          command: [sleep, infinity]
          volumeMounts: [{name: bundle, mountPath: /bundle}]
  volumeClaimTemplates:
    - metadata: {name: bundle} # It holds the signing keys and the exported model.
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
