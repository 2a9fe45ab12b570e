# `health` passed a link that dropped only large packets

A tunnel with too small an MTU let the pings between two followers through, and nothing larger was sent until one of them led. So `health`
passed, and large calls stalled after the restart that it allowed.

A ping between seats now follows a full packet of padding every 5 s. TCP delivers in order, so the link falls silent, `health` names it, and
messages go round it. The padding is sent only to a binary that knows format 7, so a link with b4049aa6 at one end is not tried in this way.

Tests: `TestALinkThatDropsOnlyLargePacketsIsNamed`, `tools/faults/narrow-link-passes-health.sh`.
