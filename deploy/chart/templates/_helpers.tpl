{{- define "fencecache.labels" -}}
app.kubernetes.io/name: fencecache
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The validated configuration, in which each member listens on all addresses of its pod. */}}
{{- define "fencecache.config" -}}
{{- $config := required "config is required: --set-file config=cluster/fencecache.json" .Values.config | mustFromJson }}
{{- $hosts := dict }}
{{- range $config.members }}
{{- if not (regexMatch (printf "^[a-z][-a-z0-9]*\\.%s\\.svc(\\.|$)" $.Release.Namespace) .host) }}
{{- fail (printf "member=%s has host=%s, which must be NAME.%s.svc" .id .host $.Release.Namespace) }}
{{- end }}
{{- if hasKey $hosts .host }}
{{- fail (printf "member=%s shares host=%s with member=%s; each needs its own" .id .host (get $hosts .host)) }}
{{- end }}
{{- $_ := set $hosts .host .id }}
{{- end }}
{{- /* The text is edited, because Helm's numbers would round the 64-bit cluster_id. */}}
{{- if contains "\"bind_host\"" .Values.config }}
{{- .Values.config }}
{{- else }}
{{- regexReplaceAll "\"host\"\\s*:" .Values.config "\"bind_host\": \"0.0.0.0\", \"host\":" }}
{{- end }}
{{- end }}

{{- define "fencecache.podSettings" -}}
automountServiceAccountToken: false
# Otherwise a Service named fencecache would set FENCECACHE_ variables.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "fencecache.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The argument is the admin port's scheme. */}}
{{- define "fencecache.probes" -}}
startupProbe:
  httpGet: {path: /livez, port: admin, scheme: {{ . }}}
  periodSeconds: 2
  failureThreshold: 90
livenessProbe:
  httpGet: {path: /livez, port: admin, scheme: {{ . }}}
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: admin, scheme: {{ . }}}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}
