package rule

// UnjudgedKeysSkipped lets a listing ask to pass over the keys on which a read rule fails, since any member may write one.
const UnjudgedKeysSkipped Rule = 8

// RightsLogged has a block's change log say that the block has changed a contract, or a member's role.
const RightsLogged Rule = 8
