package reason

// NotJudged ends a dry run that would commit if hidden balances cover it, and ports agree. Earlier releases show its name.
var NotJudged = define("not_judged_in_a_dry_run", "the call rests on a balance that no signer may read, or on an outside system")
