# Ordinary input was refused, or got a message with the wrong cause

Found by a model tester.

| Input | Cause | Fix |
|---|---|---|
| `put .` | The path has no file name, which was reported as an encoding error | Such a path is resolved first |
| `get archive/` after `put archive/` | The name is `archive` | The error names it. Using it instead was rejected: `archive/` is a valid name, and a repeated `rm` would remove another record |
| An address with a direction mark | Only whitespace was ignored | Addresses, keys and codes ignore invisible format characters |
| A recovery phrase of 4-letter prefixes | Only whole words were looked up | A prefix of 4 or more letters is expanded |

**Tests.** `command_line/input.rs`, and `name_is_overwritten_removed_and_created_again` for the slash.

**Cost.** None.
