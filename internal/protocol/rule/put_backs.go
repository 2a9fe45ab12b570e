package rule

// StopsAcknowledged has a validator that must stop for a put-back say so in its reports. It goes by the format that the receiver
// speaks, since an earlier release drops a whole report for a field that it does not know.
const StopsAcknowledged Rule = 8
