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
