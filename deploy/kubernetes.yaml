# One validator and a firm's gateway. docs/containers.md has the secrets to create and the first start.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: validator
spec:
  # Never more: two processes with one validator key sign conflicting votes. Each validator has its own StatefulSet.
  replicas: 1
  serviceName: validator-peer
  # A firm restarts its validators one at a time, by deleting the pod.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: validator}
  template:
    metadata:
      labels: {app: validator}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      initContainers:
        - name: wait-for-home
          image: zuvaro
          imagePullPolicy: IfNotPresent
          command: [sh, -c, "until [ -e /var/lib/zuvaro/installed ]; do sleep 1; done"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: home, mountPath: /var/lib/zuvaro}
      containers:
        - name: node
          image: zuvaro
          imagePullPolicy: IfNotPresent
          args:
            - node
            - --home=/var/lib/zuvaro/home
            - --set=signer_mark_file=/var/lib/zuvaro-mark/signer.mark
            - --set=node_key_file=/etc/zuvaro/keys/node.key
            - --set=validator_key_file=/etc/zuvaro/keys/validator.key
            - --set=next_validator_key_file=/etc/zuvaro/keys/validator-next.key
            - --set=api.tls_certificate_file=/etc/zuvaro/tls/tls.crt
            - --set=api.tls_key_file=/etc/zuvaro/tls/tls.key
            - --set=peer.listen_address=0.0.0.0:7400
            - --set=api.listen_address=0.0.0.0:7401
            - --set=metrics.listen_address=0.0.0.0:7402
          ports:
            - {name: peer, containerPort: 7400}
            - {name: api, containerPort: 7401}
            - {name: operator, containerPort: 7402}
          # The operator listener opens once the log is replayed.
          startupProbe: {httpGet: {path: /livez, port: operator}, periodSeconds: 5, timeoutSeconds: 5, failureThreshold: 720}
          livenessProbe: {httpGet: {path: /livez, port: operator}, periodSeconds: 10, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /servingz, port: operator}, periodSeconds: 2, timeoutSeconds: 2}
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: home, mountPath: /var/lib/zuvaro}
            - {name: mark, mountPath: /var/lib/zuvaro-mark}
            - {name: keys, mountPath: /etc/zuvaro/keys, readOnly: true}
            - {name: tls, mountPath: /etc/zuvaro/tls, readOnly: true}
      volumes:
        # 288 is the mode 0440.
        - {name: keys, secret: {secretName: validator-keys, defaultMode: 288}}
        - {name: tls, secret: {secretName: validator-tls, defaultMode: 288}}
  volumeClaimTemplates:
    - metadata: {name: home}
      spec: {accessModes: [ReadWriteOncePod], resources: {requests: {storage: 200Gi}}}
    # Leave this volume out of every backup and snapshot.
    - metadata: {name: mark}
      spec: {accessModes: [ReadWriteOncePod], resources: {requests: {storage: 1Gi}}}
---
apiVersion: v1
kind: Service
metadata:
  name: validator-peer
spec:
  type: LoadBalancer
  # A node becomes ready only through its peers.
  publishNotReadyAddresses: true
  selector: {app: validator}
  ports:
    - {name: peer, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: validator-api
spec:
  selector: {app: validator}
  ports:
    - {name: api, port: 7401}
---
# The operator listener has no authentication.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: validator
spec:
  podSelector:
    matchLabels: {app: validator}
  ingress:
    - ports: [{port: 7400}, {port: 7401}]
    - ports: [{port: 7402}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway
spec:
  serviceName: gateway
  podManagementPolicy: Parallel
  replicas: 2
  selector:
    matchLabels: {app: gateway}
  template:
    metadata:
      labels: {app: gateway}
    spec:
      automountServiceAccountToken: false
      # Above the gateway's --timeout, so that open requests finish.
      terminationGracePeriodSeconds: 40
      securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001}
      containers:
        - name: gateway
          image: zuvaro
          imagePullPolicy: IfNotPresent
          args:
            - gateway
            - --config=/etc/zuvaro/gateway/client.toml
            - --agents=/etc/zuvaro/gateway/agents.toml
            - --token-file=/etc/zuvaro/gateway/tokens
            - --tls-certificate=/etc/zuvaro/tls/tls.crt
            - --tls-key=/etc/zuvaro/tls/tls.key
            - --listen=0.0.0.0:7410
          ports:
            - {name: https, containerPort: 7410}
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, initialDelaySeconds: 30, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 2}
          resources:
            requests: {cpu: "1", memory: 1Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/zuvaro/gateway, readOnly: true}
            - {name: tls, mountPath: /etc/zuvaro/tls, readOnly: true}
            - {name: state, mountPath: /var/lib/zuvaro}
      volumes:
        - {name: config, secret: {secretName: gateway, defaultMode: 288}}
        - {name: tls, secret: {secretName: gateway-tls, defaultMode: 288}}
  # The saved blocks and the proofs of a fork must outlast a pod.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec: {accessModes: [ReadWriteOncePod], resources: {requests: {storage: 1Gi}}}
---
apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  selector: {app: gateway}
  ports:
    - {name: https, port: 7410}
