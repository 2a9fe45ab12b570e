{{- define "calltree.labels" -}}
app.kubernetes.io/name: calltree
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: {{ .Values.role }}
{{- end }}

{{/* The ports that others use, as a map from their names. */}}
{{- define "calltree.ports" -}}
{{- if eq .Values.role "validator" -}}
peer: {{ required "validator.peerAddress is needed" .Values.validator.peerAddress | splitList ":" | last }}
api: {{ required "validator.apiAddress is needed" .Values.validator.apiAddress | splitList ":" | last }}
{{- else if eq .Values.role "gateway" -}}
https: {{ .Values.service.port }}
{{- end }}
{{- end }}

{{- define "calltree.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources: {{ toJson .Values.resources }}
volumeMounts:
  {{- if eq .Values.role "validator" }}
  - {name: keys, mountPath: /calltree/validator}
  - {name: data, mountPath: /calltree/validator/data}
  {{- else }}
  - {name: network, mountPath: /calltree/network}
  - {name: members, mountPath: /calltree/network/members}
  - {name: first, mountPath: /calltree/first, readOnly: true}
  {{- end }}
  {{- if .Values.secret }}
  - {name: secrets, mountPath: /calltree/secrets, readOnly: true}
  {{- end }}
  - {name: tmp, mountPath: /tmp}
{{- end }}

{{/* It takes the name, the size and the values. Only one pod at a time may have the volume. */}}
{{- define "calltree.claim" -}}
- metadata: {name: {{ index . 0 }}}
  spec:
    accessModes: [ReadWriteOncePod]
    resources: {requests: {storage: {{ index . 1 | quote }}}}
    {{- with (index . 2).storageClass }}
    storageClassName: {{ quote . }}
    {{- end }}
{{- end }}

{{- define "calltree.serviceArgs" -}}
{{- $args := get (dict "gateway" (list "gateway") "connector" (list "port" "run") "mirror" (list "mirror")) .Values.role }}
{{- $args = concat $args (list "--network" "/calltree/network" "--log-json" "--admin-listen" (print ":" .Values.adminPort)) }}
{{- if eq .Values.role "gateway" }}
{{- $_ := required "a gateway needs a secret with tls.crt and tls.key" .Values.secret }}
{{- $args = concat $args (list "--listen" (print ":" .Values.service.port)) }}
{{- $args = concat $args (list "--tls-cert" "/calltree/secrets/tls.crt" "--tls-key" "/calltree/secrets/tls.key") }}
{{- end }}
{{- concat $args .Values.service.args | toJson }}
{{- end }}
