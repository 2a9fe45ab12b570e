#!/usr/bin/env bash
# A record embeds a time, and rounds it as it writes itself. Whether the time is a whole second must not matter: the record is
# always stored if its type reads itself too, and never if that would lose a field.
source "$(dirname "$0")/devnet.inc"

start_devnet "$(dirname "$(realpath "$0")")/careless"
for millis in 1500 1000; do
  terms="{\"key\": \"a\", \"millis\": $millis}"
  "$calltree" call shop/desk.round "$terms" --as bob || { echo "FAULT: a sound record was not stored at $millis ms" && exit 1; }
  "$calltree" call shop/desk.half_round "$terms" --as bob 2>&1 | grep 'could not be read again' ||
    { echo "FAULT: a lossy type was not rejected at $millis ms" && exit 1; }
done
echo "ok: the type alone decides"
