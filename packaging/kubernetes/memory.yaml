# The memory nodes. See docs/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: weir-memory
spec:
  clusterIP: None
  # A node becomes ready only once it is reached by its name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: weir, app.kubernetes.io/component: memory}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weir-memory
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: memory}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: weir-memory
spec:
  replicas: 4
  serviceName: weir-memory
  # After a stop of all, no node is ready until others run. An update still takes one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: memory}
  template:
    metadata:
      labels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: memory}
    spec:
      # It flushes for up to a minute, and then writes its journal out.
      terminationGracePeriodSeconds: 300
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 999, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: weir, app.kubernetes.io/component: memory}
      containers:
        - name: weir
          image: weir:0.6.0
          args:
            - memory
            - --config=/etc/weir/settings/cluster.conf
            - --name=$(POD)
            - --listen=$(POD_IP):7500
            - --advertise=$(POD).weir-memory.$(NAMESPACE).svc:7500
            - --metrics=$(POD_IP):7501
            - --data-dir=/var/lib/weir/memory
            - --lanes=1
            - --pool-size=4GiB
            - --memory-budget=5GiB
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: node, containerPort: 7500}
            - {name: metrics, containerPort: 7501}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics, scheme: HTTPS}
            periodSeconds: 2
          # The limit also counts socket buffers, so it lies well above --memory-budget.
          # There is no limit on the CPU: a throttled node would lose its lease.
          resources:
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 6Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/weir/settings}
            - {name: secrets, mountPath: /etc/weir/secrets}
            - {name: data, mountPath: /var/lib/weir}
      volumes:
        - {name: settings, configMap: {name: weir}}
        # Weir refuses a secret that every user may read, as the default mode allows.
        - {name: secrets, secret: {secretName: weir, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
