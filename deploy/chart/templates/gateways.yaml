{{- if .Values.gateway.enabled }}
{{- if not (or .Values.gateway.tlsSecret .Values.gateway.plaintext) }}
{{- fail "gateway.enabled needs gateway.tlsSecret, or else gateway.plaintext=true" }}
{{- end }}
{{- $config := include "fencecache.config" . | mustFromJson }}
{{- $hasTls := ne (toString $config.tls) "false" }}
{{- $seeds := list }}
{{- $zones := list }}
{{- range $config.members }}
{{- $zones = append $zones (default "" .zone) | uniq }}
{{- if has .role (list "relay" "primary_group") }}
{{- $seeds = append $seeds (printf "%s:%d" .host (int .port)) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "fencecache.labels" . | nindent 4 }}
spec:
  trafficDistribution: PreferClose
  selector:
    {{- include "fencecache.labels" . | nindent 4 }}
    fencecache/role: scaled-gateway
  ports:
    - {name: resp, port: 6379}
    - {name: http, port: 8080}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  maxUnavailable: 25%
  selector:
    matchLabels:
      {{- include "fencecache.labels" . | nindent 6 }}
      fencecache/role: scaled-gateway
{{- range $zones }}
{{- $name := printf "%s-gateway-%s" $.Release.Name (lower . | replace "_" "-" | replace "." "-") | trimSuffix "-" }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ $.Values.gateway.autoscaling.minReplicas }}
  maxReplicas: {{ $.Values.gateway.autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $.Values.gateway.autoscaling.cpuUtilization }}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "fencecache.labels" $ | nindent 4 }}
spec:
  selector:
    matchLabels:
      {{- include "fencecache.labels" $ | nindent 6 }}
      fencecache/gateway: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "fencecache.labels" $ | nindent 8 }}
        fencecache/gateway: {{ $name }}
        fencecache/role: scaled-gateway
    spec:
      {{- include "fencecache.podSettings" $ | nindent 6 }}
      {{- if . }}
      nodeSelector: {{ dict $.Values.zoneLabel . | toJson }}
      {{- end }}
      containers:
        - name: fencecache
          image: {{ $.Values.image | quote }}
          args:
            - gateway
            - --seeds={{ join "," $seeds }}
            - --credential-file=/etc/fencecache/credential
            - --monitoring-credential-file=/etc/fencecache/monitoring.credential
            - --shared-session=false
            - --host=0.0.0.0
            - --resp-port=6379
            - --http-port=8080
            - --admin-host=0.0.0.0
            - --admin-port=7401
            {{- if . }}
            - --zone={{ . }}
            {{- end }}
            {{- if $hasTls }}
            - --ca-file=/etc/fencecache/ca.pem
            {{- end }}
            {{- if or $.Values.gateway.plaintext (not $hasTls) }}
            - --plaintext
            {{- end }}
            {{- if $.Values.gateway.tlsSecret }}
            - --tls-certificate-file=/etc/fencecache/tls.crt
            - --tls-key-file=/etc/fencecache/tls.key
            {{- end }}
            {{- range $.Values.gateway.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: admin, containerPort: 7401}
          resources: {{ toJson $.Values.resources.gateway }}
          {{- include "fencecache.probes" "HTTP" | nindent 10 }}
          {{- include "fencecache.containerSecurity" $ | nindent 10 }}
          lifecycle:
            # The Service stops sending connections before the gateway refuses them.
            preStop: {sleep: {seconds: 5}}
          volumeMounts:
            - {name: config, mountPath: /etc/fencecache, readOnly: true}
            - {name: data, mountPath: /var/lib/fencecache}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ quote $.Values.gateway.secret }}}
              {{- with $.Values.gateway.tlsSecret }}
              - secret: {name: {{ quote . }}}
              {{- end }}
        - {name: data, emptyDir: {}}
        - {name: temporary, emptyDir: {}}
{{- end }}
{{- end }}
