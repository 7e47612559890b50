# What all nodes and commands share. See docs/containers.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: weir
data:
  cluster.conf: |
    etcd-endpoints = https://etcd.example.com:2379
    secret-file = /etc/weir/secrets/secret
    password-file = /etc/weir/secrets/password
    tls-ca-file = /etc/weir/secrets/weir-ca.crt
    tls-cert-file = /etc/weir/secrets/node.crt
    tls-key-file = /etc/weir/secrets/node.key
    etcd-ca-file = /etc/weir/secrets/etcd-ca.crt
    etcd-cert-file = /etc/weir/secrets/weir-to-etcd.crt
    etcd-key-file = /etc/weir/secrets/weir-to-etcd.key
