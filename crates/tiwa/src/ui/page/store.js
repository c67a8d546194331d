// The page's state. It exists only in memory, and locking discards it by reloading the page.

/** @import { Failure, InboxScan, Profile, Progress, StoredRecord } from "./types.js" */
/** @import { CheckInOutcome, CheckInProgress, PhraseChange, ReleaseList, Watch } from "./types.js" */

/**
 * A JSON value that notifies its subscribers when it changes.
 * @template T
 */
export class Store {
  /** @type {(() => void)[]} */
  #subscribers = [];

  /** @param {T} value */
  constructor(value) {
    this.value = value;
  }

  /** @param {T} value */
  setValue(value) {
    if (JSON.stringify(value) === JSON.stringify(this.value)) return;
    this.value = value;
    this.#subscribers.forEach((subscriber) => subscriber());
  }

  /** @param {Partial<T>} fields */
  updateFields(fields) {
    this.setValue({ ...this.value, ...fields });
  }

  /** @param {() => void} subscriber Also called once immediately. */
  subscribe(subscriber) {
    this.#subscribers.push(subscriber);
    subscriber();
  }
}

/** Set before any view is created. */
export const profile = new Store(/** @type {Profile} */ ({}));

/** Unlike `profile`, it is also set while Tiwa is locked. */
export const hasUnconfirmedPhrase = new Store(false);

export const inboxScan = new Store(/** @type {InboxScan | undefined} */ (undefined));

export const invitationFailure = new Store(/** @type {Failure | null} */ (null));

export const isNetworkBusy = new Store(false);

export const transferProgress = new Store(/** @type {Record<string, Progress>} */ ({}));

export const checkInProgress = new Store(/** @type {CheckInProgress | null} */ (null));

export const phraseChange = new Store(/** @type {PhraseChange | null} */ (null));

export const idleWatch = new Store(/** @type {Watch | null} */ (null));

export const checkInOutcome = new Store(/** @type {CheckInOutcome | null} */ (null));

export const externalChanges = new Store(/** @type {Record<string, boolean>} */ ({}));

export const records = new Store({
  items: /** @type {StoredRecord[]} */ ([]),
  failure: /** @type {Failure | null} */ (null),
  isLoading: true,
});

export const releases = new Store(
  /** @type {ReleaseList} */ ({ items: [], failure: null, isLoading: true, checkedUnixMs: null }),
);

/** Rises after each request that may have changed what the device knows of a record. */
export const cacheRevision = new Store(0);

/** The transfers, check-ins and changes that locking or closing the page would interrupt. */
export const activeTaskCount = new Store(0);

/**
 * @template T
 * @param {() => Promise<T>} task
 */
export async function runActiveTask(task) {
  activeTaskCount.setValue(activeTaskCount.value + 1);
  try {
    return await task();
  } finally {
    activeTaskCount.setValue(activeTaskCount.value - 1);
  }
}

/** Discards the names and stops the countdowns. A page without a server cannot reload. */
export function resetStores() {
  checkInProgress.setValue(null);
  externalChanges.setValue({});
  records.updateFields({ items: [] });
  releases.updateFields({ items: [], failure: null });
  profile.updateFields({
    contacts: [],
    former_addresses: {},
    received_releases: [],
    approaching_names: [],
  });
}
