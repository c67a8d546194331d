# Reminders and the idle lock

## Problem

Only an open, unlocked page warned of a deadline, so the safe way to avoid a wrong release was to keep the seed in memory all day.

## The service

| Option | Why not |
|---|---|
| A service with read keys, which asks the committees | It sees check-ins elsewhere, but stores keys without a passphrase, and connects to the guard while the owner is away |
| Encrypt the deadlines under a key beside them | It hides nothing |
| **Unencrypted times** | Chosen, and off by default. Each command and the page rewrite them |

A check-in elsewhere only makes it warn too early. A release that another device sets or shortens is missed until this one runs a command that reads it.

## The idle page

Finding an envelope needs the recipient's `age` key, so the watcher keeps that. It derives from the seed one way. The client also held the seed, to select its guards, and other guards
would have doubled the peers that see the owner's address. It now keeps only the derived guard key. Following the stored proxy needs the state's key, so the watcher stops when the settings file changes.
