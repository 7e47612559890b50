# The compute nodes. See docs/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: weir-compute
spec:
  clusterIP: None
  # A node becomes ready only once it is reached by its name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: weir, app.kubernetes.io/component: compute}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weir-compute
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: compute}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: weir-compute
spec:
  replicas: 2
  serviceName: weir-compute
  # After a stop of all, no node is ready until others run. An update still takes one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: compute}
  template:
    metadata:
      labels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: compute}
    spec:
      # A planned stop takes 28 s at most.
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 999, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: compute}
      containers:
        - name: weir
          image: weir:0.6.0
          args:
            - compute
            - --config=/etc/weir/settings/cluster.conf
            - --name=$(POD)
            - --listen=$(POD_IP):7400
            - --advertise=$(POD).weir-compute.$(NAMESPACE).svc:7400
            - --metrics=$(POD_IP):7401
            - --resp=$(POD_IP):6379
            - --lanes=2
            - --memory-budget=3GiB
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: node, containerPort: 7400}
            - {name: redis, containerPort: 6379}
            - {name: metrics, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics, scheme: HTTPS}
            periodSeconds: 2
          # The limit also counts socket buffers, so it lies well above --memory-budget.
          # There is no limit on the CPU: a throttled node would lose its lease.
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/weir/settings}
            - {name: secrets, mountPath: /etc/weir/secrets}
      volumes:
        - {name: settings, configMap: {name: weir}}
        # Weir refuses a secret that every user may read, as the default mode allows.
        - {name: secrets, secret: {secretName: weir, defaultMode: 0440}}
---
# For Redis clients.
apiVersion: v1
kind: Service
metadata:
  name: weir
spec:
  selector: {app.kubernetes.io/name: weir, app.kubernetes.io/component: compute}
  ports:
    - {name: redis, port: 6379, targetPort: redis}
