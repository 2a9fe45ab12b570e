# A mirror that was upgraded before the validators kept an unreadable balance

**Found by** a tester of 6d298254.

**Cause.** An upgraded mirror lists once, but validators of 356aa418 could then show it more than a listing has. Their upgrade changed no fingerprint.

**Fix.** The fingerprint of the rules changes with the switch to format 8, by which time every validator is upgraded.

**Cost.** Every reader of changes is told once to list again. Between the validators' upgrade and the switch, such a row stays.

**Test.** `TestTheRulesChangeWithTheSwitchToFormat8`, and `mirror-upgraded-first-stays-wrong.sh`.
