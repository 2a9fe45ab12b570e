# Probes for the services, and a chart

## The problem

A platform team could not run the gateway, a connector or the mirror. None had a probe or a metric, their logs were plain text, and a gateway
that was stopped cut off calls after 5 s because it also waited for streams, which never end.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where are the probes? | On an address of their own, served by the validator's code | On the gateway's port, they would need TLS, and the other two have no port |
| Is a gateway ready while a ledger is down? | Yes | All its copies would leave the Service together, and a program would get a broken connection in place of a refusal that says whether to retry |
| What makes a connector ready? | Its last audit and its last question to the ledger | Its last delivery. If another copy answers the open orders, no further delivery shows that the system is back |
| Does `/health` give the error? | No, only the activity | A database's error can quote a row |
| How many validators may a drain evict? | None | One at a time is right only if all the seats are in one cluster, which defeats the purpose. Nor can readiness decide: when a ledger stalls, none of its validators is ready, and all are needed |
| Where are a validator's keys? | Made in the pod, on a volume apart from the data | In a Secret they could not be erased at a handover, and the rollback counter needs a writable place anyway |
| Are services Deployments? | No, StatefulSets | With an empty folder, a new pod would know only the validators of the Secret, and would forget accepted cuts |

## What was not tested

The machine had no container engine. So the image was never built, and no pod, probe, volume or network policy was run by a kubelet.
`tools/chart.sh` says what stands in for them. It is not part of `.ci/run`, since it needs four more programs.
