{{- $validator := eq .Values.role "validator" }}
{{- $gateway := eq .Values.role "gateway" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ include "calltree.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name | quote }}
  # Each validator has keys and addresses of its own, so it has a release of its own.
  replicas: {{ ternary .Values.service.replicas 1 $gateway }}
  podManagementPolicy: Parallel
  # Kubernetes cannot know whether the ledger can spare this validator, so only its operator restarts it.
  updateStrategy: {type: {{ ternary "OnDelete" "RollingUpdate" $validator }}}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {{ include "calltree.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{ include "calltree.labels" . | nindent 8 }}
      {{- if $validator }}
        calltree/ledger: {{ required "validator.ledger is needed" .Values.validator.ledger | quote }}
      {{- end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10000
        runAsGroup: 10000
        fsGroup: 10000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          {{- if $validator }}
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {calltree/ledger: {{ quote .Values.validator.ledger }}}}
          {{- else }}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: {matchLabels: {app.kubernetes.io/instance: {{ quote .Release.Name }}}}
          {{- end }}
      initContainers:
        - name: prepare
          {{- include "calltree.container" . | nindent 10 }}
          {{- if $validator }}
          {{- $v := .Values.validator }}
          {{- $settings := merge (dict "admin_listen" (print ":" .Values.adminPort)) $v.settings }}
          command: [sh, -c, {{ .Files.Get "prepare-validator.sh" | toJson }}, prepare]
          args: {{ list "--name" (required "validator.name is needed" $v.name) "--ledger" $v.ledger "--site" $v.site "--peer-address" $v.peerAddress "--api-address" $v.apiAddress | toJson }}
          env:
            - {name: SETTING_NAMES, value: {{ keys $settings | sortAlpha | join "|" | quote }}}
            - name: SETTINGS
              value: |
                {{- range $name, $value := $settings }}
                {{ $name }} = {{ toRawJson $value }}
                {{- end }}
          {{- else }}
          command: [sh, -c, {{ .Files.Get "prepare-service.sh" | toJson }}]
          {{- end }}
      containers:
        - name: {{ .Values.role }}
          {{- include "calltree.container" . | nindent 10 }}
          args: {{ if $validator }}[validator, /calltree/validator]{{ else }}{{ include "calltree.serviceArgs" . }}{{ end }}
          {{- with .Values.envSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          ports:
            - {name: admin, containerPort: {{ .Values.adminPort }}}
            {{- range $name, $port := include "calltree.ports" . | fromYaml }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
          # A restart does not help a process that is catching up, or whose ledger has stalled. So only /live can cause one.
          startupProbe: {httpGet: {path: /live, port: admin}, periodSeconds: 5, timeoutSeconds: 5, failureThreshold: 720}
          livenessProbe: {httpGet: {path: /live, port: admin}, periodSeconds: 20, timeoutSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health, port: admin}, periodSeconds: 5, timeoutSeconds: 5, failureThreshold: 3}
          {{- if $gateway }}
          # It takes requests until the Service has stopped sending them.
          lifecycle: {preStop: {sleep: {seconds: 10}}}
          {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- with .Values.secret }}
        - {name: secrets, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
        {{- end }}
        {{- if not $validator }}
        - {name: members, emptyDir: {medium: Memory}}
        - {name: first, secret: {secretName: {{ required "service.network is needed" .Values.service.network | quote }}, defaultMode: 0440}}
        {{- end }}
  volumeClaimTemplates:
    {{- if $validator }}
    # The rollback counter lies beside the keys. It can show that the data is an old copy only from another volume.
    {{- include "calltree.claim" (list "keys" "1Gi" .Values) | nindent 4 }}
    {{- include "calltree.claim" (list "data" .Values.validator.dataSize .Values) | nindent 4 }}
    {{- else }}
    {{- include "calltree.claim" (list "network" "1Gi" .Values) | nindent 4 }}
    {{- end }}
