{{- if has .Values.role (list "validator" "gateway") }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ include "calltree.labels" . | nindent 4 }}
spec:
  {{- if eq .Values.role "validator" }}
  # The other seats are in other operators' clusters, and this one may be the last that the ledger can spare. So a drain waits
  # for the operator, also while the validator is not ready, as none is when its ledger has stalled.
  maxUnavailable: 0
  unhealthyPodEvictionPolicy: IfHealthyBudget
  {{- else }}
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  {{- end }}
  selector:
    matchLabels: {{ include "calltree.labels" . | nindent 6 }}
{{- end }}
