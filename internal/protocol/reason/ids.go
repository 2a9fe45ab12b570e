package reason

// IDReused has the submitter and the id.
var IDReused = define("id_reused", "%s has already used the id %s for a call with another method, other arguments or other signers")
