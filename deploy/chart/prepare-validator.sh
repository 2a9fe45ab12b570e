# Makes a validator's keys at its first start, applies the settings, and waits for the genesis. Its arguments go to `validator init`.
set -eu
cd /calltree/validator
if [ ! -e first.toml ]; then
  if [ -n "$(ls -A data | grep -vx lost+found)" ]; then
    echo "The volume of the data is in use, but that of the keys is empty. Replace this validator by a rotation." >&2
    exit 1
  fi
  [ -e validator.toml ] || calltree validator init . "$@"
  cp validator.toml first.new && sync first.new && mv first.new first.toml
fi
{ grep -Ev "^($SETTING_NAMES) *=" first.toml && printf '%s\n' "$SETTINGS"; } >validator.toml
[ -e genesis.pb ] || echo "Waiting for genesis.pb in $PWD"
until [ -e genesis.pb ]; do sleep 1; done
