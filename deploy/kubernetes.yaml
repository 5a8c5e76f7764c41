# Build the image with deploy/Containerfile, set it, the bucket and the public URL below, and then:
#
#   kubectl create secret generic kedge --from-literal=KEDGE_SECRET=$(openssl rand -hex 32)
#   kubectl apply -f deploy/kubernetes.yaml
#
# Give the service account a role that may use the bucket, or add AWS's variables to the secret.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: kedge
---
apiVersion: v1
kind: Service
metadata:
  name: kedge
spec:
  selector: {app: kedge}
  ports:
    - {name: http, port: 80, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kedge
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: kedge}
---
# Servers have no state, and find each other through the bucket.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: kedge
spec:
  replicas: 3
  selector:
    matchLabels: {app: kedge}
  template:
    metadata:
      labels: {app: kedge}
    spec:
      serviceAccountName: kedge
      # Otherwise the service would set variables that start with KEDGE_.
      enableServiceLinks: false
      # This is longer than the drain's grace and timeout together.
      terminationGracePeriodSeconds: 660
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: kedge}
      containers:
        - name: kedge
          image: registry.example.com/kedge:latest
          envFrom:
            - secretRef: {name: kedge}
          env:
            - {name: KEDGE_BUCKET, value: "s3://acme-git"}
            # The URL that clients use, which is http://kedge if they come straight to the service. LFS links are made from it.
            - {name: KEDGE_PUBLIC_URL, value: "https://git.example.com"}
            - {name: AWS_REGION, value: us-east-1}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            # An IPv6 address needs the brackets, and Kedge takes them around an IPv4 one too.
            - {name: KEDGE_ADVERTISE, value: "http://[$(POD_IP)]:7401"}
            - {name: KEDGE_GOSSIP_ADVERTISE, value: "[$(POD_IP)]:7402"}
            - {name: KEDGE_CACHE_LIMIT, value: 80GiB}
            - {name: KEDGE_MAX_PUSH_BYTES, value: 10GiB}
            - {name: KEDGE_DRAIN_GRACE, value: 15s}
          ports:
            - {name: http, containerPort: 7401}
            - {name: gossip-tcp, containerPort: 7402}
            - {name: gossip-udp, containerPort: 7402, protocol: UDP}
          resources:
            requests: {cpu: "4", memory: 16Gi, ephemeral-storage: 100Gi}
            limits: {memory: 16Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 5
            timeoutSeconds: 3
            failureThreshold: 2
          startupProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 5
            failureThreshold: 24
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: cache, mountPath: /var/cache/kedge}
      volumes:
        - name: cache
          emptyDir: {}
