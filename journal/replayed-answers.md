# Answers that one liar can replay

A certificate shows that a ledger said something, and not when. A review had one validator answer a dry run with the true "would commit" of
an earlier run, after the funds had gone. The tests missed it because their scripted ledger remembered dry runs as it does real calls.

Every answer that a client acts on was then listed, with the question of whether a later answer to the same request can differ.

| answer | can it change? | what makes it fresh |
| --- | --- | --- |
| a commit, a rejection, "applied" | no | |
| a read or a status | yes | the query's signed nonce |
| a refusal | yes | the attempt's number, and a nonce before it is final. **Missed:** a key that failed on the retry ended the call as refused with no such check. It is now "not known" |
| a dry run | yes | **nothing.** Now a nonce on every attempt. Two dry runs of one id also shared one flight in Go, so the second could get a run that began before it was sent |
| a proposal that came too early | yes | **nothing.** It is now "not known", which costs an operator nothing, since enacting again is safe |
| too old, id reused | yes | both already say that the call's fate is not known |

For dry runs, the signed sealing key could have served as the nonce, but a draft keeps one key for all its runs. The envelope's nonce is not
signed, which is harmless: a liar can change it, but cannot show it on a run from before it was made.

## A dry run that is sent again

Both SDKs send an overdue request to a second validator. For a real call that changes nothing, but a dry run began again, and its two runs raced.
The outside check saw the second's refusal reach a client although the first succeeded. Each answer was true of its own run, so no promise was broken. But the second
could be refused for the ration of reruns, or rejected as expired, and both then told the user about the SDK's resend instead of the call. The tests missed it
because the simulator never sent a dry run twice, and the test of the ration used dry runs that end in the block that starts them.

| option | why not |
| --- | --- |
| never send a dry run again | one validator that sits on it would stop it |
| have the SDKs pass over a rerun's refusal | if the first run's refusal was missed, no answer would ever count. It also leaves the work doubled, and every other client as it was |
| **the ledger passes over an attempt that is running with the same nonce** | chosen. The second validator is waiting for that nonce, so the first run answers it too |

A resend that arrives after the first run has ended still runs again, which it must, since nothing of that run is kept. A lying leader can still use up
a member's ration with other nonces, and so have its dry runs refused as `overloaded`. That was reasoned, not run. The refusal is true and retryable.
