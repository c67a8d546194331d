# The local web page

## Problem

A recipient without a terminal needs a graphical interface, and `cargo install` must not need Node.js. A
page on loopback meets both needs, but every local user and every open site can reach its port, and a
browser stores much of what it sees. The options below were compared by reasoning. Only the last section
has measurements.

## Who may call the API

| Option | Outcome |
|---|---|
| A cookie | Rejected. The browser sends it to every port of `127.0.0.1`, and so to another user's server. |
| A token in the launch URL | Not enough. The URL stays in the browser's arguments, which all users can read. |
| A private HTML file that redirects to that URL | Rejected. Sandboxed browsers cannot read hidden or temporary directories. |
| A single-use code in the URL | Not enough. A user who polls the process list is faster than a starting browser. |
| The user ID of the client's socket | Not enough. A proxy that the user runs, such as `ssh -D`, connects for anyone. |
| The user ID, and a single-use code that is exchanged for a bearer token | Chosen. An attacker needs both such a proxy and to win the race. |

The port is random, because another user could take a known port first and leave a service worker on that
origin. The cost is that the browser asks for the notification permission at each start.

## Downloads

A browser download needs a credential in its URL or a whole file in a Blob, needs an archive for a directory,
and leaves the name in the download history. So the server writes into the download directory itself.
`tiwa get` keeps a hidden partial file to resume from. The page deletes it on cancellation or lock, because
its user would never find that plaintext. The cost is that such a download starts again.

## Suspension

Chromium drops the status stream before the device suspends, and the server took that for a closed tab.

| Option | Outcome |
|---|---|
| Only reconnect | Not enough. Over 10 s can pass between the drop and the suspension. |
| Detect the suspension by a clock step | Rejected for the same reason: the step comes too late. |
| The page announces that it closes; otherwise the server waits 2 minutes | Chosen. A crashed browser leaves the vault unlocked that long. |

A page that reconnects could send a passphrase to another user who took the port. It therefore compares a secret
that only the server sends.

## Changes by other devices

The page did not poll, because periodic reads can link records, so an open tab showed an old deadline as current. Polling
every record was rejected. It polls the pending releases and the release index, which each check-in already sends
together, and the end of the catalog. What that adds to a member's ability to link them is not measured.

## A file that changes during an upload

Hashing in the page needs a streaming hash that browsers lack, and a modification time misses some writes. The request
body has each file twice, and the server compares the passes, as `put` does.

## Wrong guesses

- The first version listed releases every 10 s while one was unreadable. A model review noted that each
  listing reads all of an owner's records together. It now retries 5 times at random, doubling delays.
- The same review found that closing the tab could drop a cancellation after 10 s, and that a release with
  no readable deadline sorted last, so the bar showed a later deadline in green.
- Two browser runs failed because no guard answered. The guess was the unoptimized build, but an optimized
  one failed in the same way. `top` showed compilers taking the CPU, and 1% of a core for each peer. With
  about 5.5% for each peer, the 16 steps passed in 196 s on the same busy 2-core machine (measured, one run).
