# Followers that cost little

## The problem

Members who follow their events must not slow deals. Followers had been made cheap to serve from memory, but 400 of them had never been run beside a load.
All 42 validators ran on one machine of eight cores, whose peak was about 3,000 deals a second, and the driver with its followers on another.

At 2,000 deals a second the followers took p50 from 524 ms to 2,005 ms, although that machine was then still paying for its first use of each page. At 1,300 they took p99 from about 650 ms to 1,047 ms.

I expected the cost to be in proofs. The profile said otherwise: serving followers took 9.6 s of the validators' 60 s of CPU, and making the pages only 0.6 s of that.
Each follower made three requests every 400 ms, which is 3,000 a second. Each took about 0.3 ms in headers, goroutines, checking the permit, and several reads and
writes of a socket. The work also came as thousands of short wake-ups, which validators count as contention, so they made blocks less often.

## Options

| | |
| --- | --- |
| Ask less often | The cost falls only in proportion, and a follower may be at most 1 s behind |
| The same requests over one two-way stream | It leaves the client's logic alone, but each page still needs a read and a wake-up. Not built |
| Three validators each push whole pages | The simplest client, but three times the bytes and the proofs. Not built |
| A certified count for each member in each block, so that one validator is enough | Every deal would pay for it, with or without followers. Not built |
| **One validator pushes entries, and two push a count for each block** | Chosen |

The three streams end their pages at different blocks, which is why the counts are for each block and not for each page. Serving the same followers now takes
under 3 s of CPU in place of 9.6 s, although at 1,300 deals a second and not 2,000. [The page of earlier figures](earlier-figures.md#followers) has the latencies.

Asking for pages stays, for history that is not at the tip and whenever the streams disagree.

## A slow liar

The first idea was to read each stream only when it was needed, and to give it a time limit. A liar could then send one block just inside each limit, and the follower
would fall behind without bound while no limit was ever missed. So a few pages are read ahead and stamped as they arrive, and the limit runs from the time when an
honest stream's page came. A liar can pile up only those few pages.

A stream outlasts the check of its permit, so it ends when the permit expires, or its member or the validators change. Otherwise a retired key would have gone on reading.

## A test that passed for the wrong reason

The TypeScript client had asked all seven validators for whole pages, so it was given the same streams. Its test, with two real liars, passed. It also passed with the
comparison of counts taken out. The SDK's screen refuses packed lists, so every stream had failed at its first page, and the client had fallen back to asking, which
gives right answers. A fallback hides the failure of what it stands behind. The tests of both SDKs now also check that entries came by the streams.

## What is still weak

A program that polls the gateway makes two or three ordered queries for each poll, besides its pages. The gateway therefore has a stream too, but nothing makes a program
use it. Only followers in Go have been timed in their hundreds.

At about half the peak, followers lengthened p99 by 14%, and at three fifths of it by 43%. What is left is a write and its wake-ups for each of 3,000 pages a second. Leaving out pages
with no entries, or sending the counts less often than the entries, would cut that further. Neither has been tried.
