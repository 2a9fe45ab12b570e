# Shedding fed itself

A root began to shed load at its first refusal, and then kept its trees so short that it carried less than was offered. A slow cold start at
10,000 deals a second over four sites thus refused 28,566 of `title`'s deals, with no fault and no surge. An overload now ends once the demand is
no more than the root has carried. [Allowances](../allowances.md) has the rule.
