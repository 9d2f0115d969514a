{{- $configText := include "fencecache.config" . }}
{{- $config := mustFromJson $configText }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-config
  labels: {{- include "fencecache.labels" . | nindent 4 }}
data:
  fencecache.json: {{ $configText | quote }}
---
# Only one member at a time is evicted, so each key keeps a copy and the store its majority.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-members
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "fencecache.labels" . | nindent 6 }}
    matchExpressions: [{key: fencecache/member, operator: Exists}]
{{- range $config.members }}
{{- $name := splitList "." .host | first }}
{{- $hasDisk := and (eq .role "primary_group") (not $config.postgres) }}
---
# Its address outlives the pod. Members must reach each other in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "fencecache.labels" $ | nindent 4 }}
spec:
  publishNotReadyAddresses: true
  selector:
    {{- include "fencecache.labels" $ | nindent 4 }}
    fencecache/member: {{ $name }}
  ports:
    - {name: cluster, port: {{ int .port }}}
    - {name: admin, port: {{ int .admin_port }}}
    {{- if eq .role "gateway" }}
    - {name: resp, port: {{ int .resp_port }}}
    - {name: http, port: {{ int .http_port }}}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "fencecache.labels" $ | nindent 4 }}
spec:
  serviceName: {{ $name }}
  # A rolling update of each set would restart all members at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "fencecache.labels" $ | nindent 6 }}
      fencecache/member: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "fencecache.labels" $ | nindent 8 }}
        fencecache/member: {{ $name }}
        fencecache/role: {{ .role }}
    spec:
      {{- include "fencecache.podSettings" $ | nindent 6 }}
      {{- if .zone }}
      nodeSelector: {{ dict $.Values.zoneLabel .zone | toJson }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" $hasDisk }}
          labelSelector:
            matchLabels:
              {{- include "fencecache.labels" $ | nindent 14 }}
              fencecache/role: {{ .role }}
      containers:
        - name: fencecache
          image: {{ $.Values.image | quote }}
          args: [node, --config, /etc/fencecache/fencecache.json, --id, {{ quote .id }}, --data-dir, /var/lib/fencecache]
          ports:
            - {name: admin, containerPort: {{ int .admin_port }}}
          resources: {{ get $.Values.resources .role | toJson }}
          {{- include "fencecache.probes" (ternary "HTTP" "HTTPS" (eq (toString $config.tls) "false")) | nindent 10 }}
          {{- include "fencecache.containerSecurity" $ | nindent 10 }}
          volumeMounts:
            - {name: config, mountPath: /etc/fencecache, readOnly: true}
            - {name: data, mountPath: /var/lib/fencecache}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}-config}
              # The Secret has only those of these files that this member needs.
              - secret:
                  name: {{ $name }}
                  optional: true
                  items:
                    {{- $files := list "ca.pem" "signing.secret" (printf "%s.tls.pem" .id) (printf "%s.tls.key" .id) }}
                    {{- range list "admin" "commit" "monitoring" "node" "read" }}
                    {{- $files = concat $files (list (printf "%s.credential" .) (printf "%s.credential.next" .) (printf "%s.credential.previous" .)) }}
                    {{- end }}
                    {{- range $config.members }}
                    {{- if has .role (list "primary_group" "replica") }}
                    {{- $files = append $files (printf "postgres.%s.url" .id) }}
                    {{- end }}
                    {{- end }}
                    {{- range $files }}
                    - {key: {{ quote . }}, path: {{ printf "secrets/%s" . | quote }}}
                    {{- end }}
        - {name: temporary, emptyDir: {}}
        {{- if not $hasDisk }}
        - {name: data, emptyDir: {}}
        {{- end }}
  {{- if $hasDisk }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $.Values.storage.size }}}}
  {{- end }}
{{- end }}
