// The JSON that the server sends. Only the type checker reads this file.

/** @typedef {{kind: string, message: string, is_transient?: boolean}} Failure */

/** @typedef {{name: string, size_bytes: number, is_directory: boolean}} ContentSummary */

/**
 * @typedef {ContentSummary & {
 *   has_release: boolean, is_fired: boolean, unconfirmed?: boolean, merged?: boolean,
 *   is_unread?: boolean
 * }} StoredRecord With `is_unread`, only its name is known.
 */

/**
 * @typedef {object} ReceivedFields
 * @property {string} id
 * @property {string | null} sender The fingerprint, if the release is signed.
 * @property {number} received_unix_ms
 * @property {boolean} is_rehearsal
 * @property {boolean} is_read
 */

/** @typedef {ContentSummary & ReceivedFields} ReceivedRelease */

/**
 * @typedef {{record: string} | {entry: [string, string]} | {surviving_record: string}
 *   | {release: string}} ContentSource An entry is a record's name and a path in it.
 */

/** @typedef {{name: string, address: string | null, fingerprint: string | null}} Contact */

/**
 * @typedef {object} Release
 * @property {string} name
 * @property {"pending" | "saved" | "fired" | "unknown" | "not_saved"} state
 * @property {string[]} [recipients]
 * @property {boolean} [anonymous]
 * @property {number} [interval_ms]
 * @property {number} [deadline_unix_ms]
 * @property {number} [remaining_ms]
 * @property {number} [final_deadline_unix_ms] Present if the release is locked.
 * @property {boolean} [newly_fired] Whether the owner has not acknowledged the firing.
 * @property {boolean} [is_confirmed] Whether the deadline is from the network, not from the cache.
 * @property {string} [error]
 */

/**
 * `requestTimeMs` is the `readClockMs()` from which `remaining_ms` counts.
 * @typedef {Release & {requestTimeMs: number}} ListedRelease
 */

/**
 * @typedef {object} ReleaseList
 * @property {ListedRelease[]} items
 * @property {Failure | null} failure
 * @property {boolean} isLoading
 * @property {number | null} checkedUnixMs When the page last looked for other devices' releases.
 */

/**
 * @typedef {object} ReleaseReport
 * @property {Release[]} [releases] Absent if the request itself failed.
 * @property {Failure | null} failure
 */

/**
 * @typedef {object} ReleasePlan
 * @property {number} plan_id
 * @property {string} [release_code] Present if the release is locked, like the final deadline.
 * @property {number} [final_deadline_unix_ms]
 * @property {StoredRecord} record
 * @property {string[]} recipients
 * @property {string[]} replaced_recipients
 * @property {boolean} anonymous
 * @property {number} deadline_unix_ms
 * @property {number} interval_ms
 */

/**
 * @typedef {object} Profile
 * @property {string} address
 * @property {string} fingerprint
 * @property {string} network_id
 * @property {string | null} proxy
 * @property {string} output_directory
 * @property {boolean} is_phrase_confirmed
 * @property {boolean} has_next_phrase Whether a move to a new phrase has not reached its switch.
 * @property {boolean} has_reminders
 * @property {Contact[]} contacts
 * @property {Record<string, string>} former_addresses The name of the contact that had each one.
 * @property {string[]} identity_addresses
 * @property {ReceivedRelease[]} received_releases
 * @property {Record<string, number | undefined>} release_times_ms By the ID of a received release.
 * @property {string[]} approaching_names The records whose release needs a check-in soon.
 * @property {{is_required: boolean, available_count: number, unclaimed_count: number}?} tokens
 */

/**
 * @typedef {object} InboxScan
 * @property {number} time_unix_ms
 * @property {number} unopened_count Releases that have arrived, but whose record is unavailable.
 * @property {Failure | null} failure
 */

/** @typedef {{completed_bytes: number, state: "running" | "paused" | "retrying"}} Progress */

/**
 * @typedef {object} CheckInProgress
 * @property {string[]} saved_names
 * @property {number} retry_timeout_ms
 * @property {boolean} [is_scanning]
 * @property {boolean} [is_still_trying]
 * @property {string | null} [last_error]
 */

/**
 * @typedef {object} CheckInOutcome
 * @property {number} time_unix_ms
 * @property {number} saved_count
 * @property {string[]} fired_names
 * @property {Failure?} failure
 */

/** @typedef {{progress?: string, summary?: string[], failure?: Failure}} PhraseChange */

/**
 * @typedef {object} Watch
 * @property {number} [arrival_count]
 * @property {number[]} [approaching_deadlines_ms] Unix times, earliest first.
 * @property {Failure | null} [failure] Of the latest scan of the inbox.
 */

/**
 * @typedef {object} Status
 * @property {"uninitialized" | "locked" | "unlocked"} state
 * @property {boolean} [has_unconfirmed_phrase] Only while locked.
 * @property {Watch | null} [watch] While Tiwa is locked for being idle.
 * @property {PhraseChange | null} [phrase_change]
 * @property {Profile} [profile]
 * @property {InboxScan} [scan]
 * @property {Failure | null} [invitation_failure] Of the invitation that was given at set-up.
 * @property {boolean} [is_network_busy] While an operation waits for its retry time.
 * @property {Record<string, Progress>} [transfers] By transfer ID.
 * @property {CheckInProgress | null} [check_in] While a check-in runs.
 * @property {CheckInOutcome | null} [check_in_outcome] Until it is dismissed.
 * @property {Record<string, boolean> | null} [external_changes] Whether each is a cancellation.
 */

export {};
