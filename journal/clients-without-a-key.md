# Clients without a key

## The problem

1,500 clients that each stopped one byte short of a 1 MB request held 1.8 GB of one validator. An idle HTTP/2 connection
kept a 1 MiB frame buffer, and 1,500 idle connections stopped a validator that had 1,024 descriptors. The admin listener had no limit at all.

The earlier tests missed it because the gate counted connections, requests and replies, and its tests checked those
counts. None looked at the bytes of a request, or compared a count with what the process may open.

## Options

| option | why not, or why |
| --- | --- |
| a time limit on uploads | It ends a stall, but not before the memory is taken. It is kept only as tidying, at one minute |
| refuse newcomers when full | Strangers would keep members out by standing still |
| a small limit on a stranger's first request | A member's first request may be 1 MiB, and the key is inside it |
| count at the socket, and close the oldest | Chosen. It needs to know nothing of TLS, HTTP/1, HTTP/2 or hellos, so one package, `lobby`, serves all three listeners |

The lobby closes the oldest connection of the host with the most, not the largest. Closing the largest would let many
small stalled uploads defeat every large honest one.

A signed request can be replayed, so showing a key proves little. Past the lobby, the gate therefore counts unfinished
requests in the same 128 MiB as unread replies. Clients get a quarter of the process's descriptors, and at most 4,096.

## Results

On a busy 32-core machine, with 1,024 descriptors for each validator, one validator was sent 1,500 stalled uploads and
1,500 idle connections on each of its three listeners, all at once. It had 451 descriptors open, and its resident memory
went from 57 to 273 MB, much of it garbage that the collector lets grow to five times the live heap. Health showed seven
validators ready throughout.

## What is left

A stranger who shares a member's address, and sends 16 MiB or opens hundreds of connections in the time of one of the
member's handshakes, closes that attempt. Handshakes and signature checks cost CPU time that nothing limits.
