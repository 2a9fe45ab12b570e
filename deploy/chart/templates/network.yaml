{{- $ports := include "calltree.ports" . | fromYaml }}
{{- if $ports }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ include "calltree.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAnnotations }}
spec:
  type: {{ .Values.serviceType }}
  {{- if ne .Values.serviceType "ClusterIP" }}
  # Limits on strangers' connections go by their addresses.
  externalTrafficPolicy: Local
  {{- end }}
  # A validator can become ready only once the others reach it.
  publishNotReadyAddresses: {{ eq .Values.role "validator" }}
  selector: {{ include "calltree.labels" . | nindent 4 }}
  ports:
    {{- range $name, $port := $ports }}
    - {name: {{ $name }}, port: {{ $port }}, targetPort: {{ $name }}}
    {{- end }}
---
{{- end }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ include "calltree.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{ include "calltree.labels" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    {{- range $name, $_ := $ports }}
    - ports: [{port: {{ $name }}}]
    {{- end }}
    {{- with .Values.monitors }}
    - {ports: [{port: admin}], from: {{ toJson . }}}
    {{- end }}
