/* Models a slow disk for each process that loads it through LD_PRELOAD, except `tiwa-lab run`.
 * It measures only: it syncs nothing. docs/storage.md has the commands.
 *
 * TIWA_DISK_IOPS         The disk serves this many operations a second, in order of arrival.
 * TIWA_DISK_SYNC_MS      Each sync takes this much longer. Syncs of different threads overlap.
 * TIWA_DISK_COLD         If set, reading a page that the process has not touched is an operation.
 * TIWA_DISK_APPENDS      If set, write() counts too. SQLite uses only pwrite().
 * TIWA_DISK_COUNTS       A path prefix. PREFIX.PID gets the syncs, write operations, written pages
 *                        and read operations so far.
 *
 * A sync costs one operation for each run of adjacent dirty pages and one for the flush. An fsync,
 * or a file that has grown, costs two more for the file system's journal. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum {
    PAGE_BYTES = 4096,
    MAX_PAGE_COUNT = 1 << 21,
    MAX_FILE_COUNT = 4096,
    MAX_OPERATION_PAGES = 128,
    QUEUE_DEPTH = 64,
    JOURNAL_OPERATION_COUNT = 2,
    READAHEAD_PAGES = 16,
    DIRTY = 1,
    CACHED = 2,
};

struct file_state {
    ino_t inode;
    uint8_t *page_flags;
    long dirty_start, dirty_end;
    off_t synced_bytes;
};

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct file_state files[MAX_FILE_COUNT];
static int is_active, is_cold, counts_appends, counts_descriptor = -1;
static long operation_ns, sync_ns, busy_until_ns;
static long sync_count, write_count, written_page_count, read_count;

static long read_variable(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }

__attribute__((constructor)) static void read_settings(int argument_count, char **arguments) {
    char path[4096];
    long iops = read_variable("TIWA_DISK_IOPS");
    is_active = argument_count < 2 || strcmp(arguments[1], "run") != 0;
    is_cold = is_active && getenv("TIWA_DISK_COLD");
    counts_appends = is_active && getenv("TIWA_DISK_APPENDS");
    operation_ns = iops > 0 ? 1000000000 / iops : 0;
    sync_ns = read_variable("TIWA_DISK_SYNC_MS") * 1000000;
    if (!is_active || !getenv("TIWA_DISK_COUNTS")) return;
    snprintf(path, sizeof path, "%s.%d", getenv("TIWA_DISK_COUNTS"), getpid());
    counts_descriptor = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
}

static long get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void sleep_until(long time_ns) {
    struct timespec end = {time_ns / 1000000000, time_ns % 1000000000};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) != 0) {}
}

/* Queues operation_count operations, at most QUEUE_DEPTH at once, and waits for them. */
static void run_operations(long operation_count) {
    for (; operation_count > 0; operation_count -= QUEUE_DEPTH) {
        long queued_count = operation_count < QUEUE_DEPTH ? operation_count : QUEUE_DEPTH;
        long now_ns = get_time_ns();
        char text[96];
        pthread_mutex_lock(&mutex);
        long end_ns = (busy_until_ns > now_ns ? busy_until_ns : now_ns) + queued_count * operation_ns;
        busy_until_ns = end_ns;
        int length = snprintf(text, sizeof text, "%12ld %12ld %12ld %12ld\n", sync_count,
                              write_count, written_page_count, read_count);
        if (counts_descriptor >= 0) syscall(SYS_pwrite64, counts_descriptor, text, length, 0);
        pthread_mutex_unlock(&mutex);
        sleep_until(end_ns);
    }
}

/* Returns the state of the file with the mutex locked, or NULL if descriptor is no regular file. */
static struct file_state *lock_file(int descriptor, struct stat *metadata) {
    if (fstat(descriptor, metadata) != 0 || !S_ISREG(metadata->st_mode)) return NULL;
    if (metadata->st_size >= (off_t)(MAX_PAGE_COUNT - 2 * READAHEAD_PAGES) * PAGE_BYTES) abort();
    pthread_mutex_lock(&mutex);
    for (long probe_count = 0; probe_count < MAX_FILE_COUNT; probe_count++) {
        struct file_state *file = &files[(metadata->st_ino + probe_count) % MAX_FILE_COUNT];
        if (!file->page_flags) {
            *file = (struct file_state){metadata->st_ino, calloc(MAX_PAGE_COUNT, 1), 0, 0, 0};
        }
        if (file->inode == metadata->st_ino) return file;
    }
    abort();
}

static void mark_dirty_pages(int descriptor, off_t offset, ssize_t byte_count) {
    struct stat metadata;
    struct file_state *file = byte_count > 0 ? lock_file(descriptor, &metadata) : NULL;
    if (!file) return;
    long start = offset / PAGE_BYTES, end = (offset + byte_count - 1) / PAGE_BYTES + 1;
    memset(file->page_flags + start, DIRTY | CACHED, end - start);
    if (file->dirty_end == 0 || start < file->dirty_start) file->dirty_start = start;
    if (end > file->dirty_end) file->dirty_end = end;
    pthread_mutex_unlock(&mutex);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t byte_count, off64_t offset) {
    ssize_t result = syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
    if (is_active) mark_dirty_pages(descriptor, offset, result);
    return result;
}

ssize_t write(int descriptor, const void *buffer, size_t byte_count) {
    ssize_t result = syscall(SYS_write, descriptor, buffer, byte_count);
    off_t end_offset = counts_appends && result > 0 ? lseek(descriptor, 0, SEEK_CUR) : -1;
    if (descriptor > 2 && end_offset >= result) mark_dirty_pages(descriptor, end_offset - result, result);
    return result;
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    ssize_t result = syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
    struct stat metadata;
    struct file_state *file = is_cold && result > 0 ? lock_file(descriptor, &metadata) : NULL;
    if (!file) return result;
    long start = offset / PAGE_BYTES, end = (offset + result - 1) / PAGE_BYTES + 1, miss_count = 0;
    for (long page = start; page < end; page++) miss_count += !(file->page_flags[page] & CACHED);
    /* Linux reads ahead after a miss that follows a cached page. */
    if (miss_count > 0 && start > 0 && file->page_flags[start - 1] & CACHED) end += READAHEAD_PAGES;
    for (long page = start; page < end; page++) file->page_flags[page] |= CACHED;
    long operation_count = (miss_count + MAX_OPERATION_PAGES - 1) / MAX_OPERATION_PAGES;
    read_count += operation_count;
    pthread_mutex_unlock(&mutex);
    run_operations(operation_count);
    return result;
}

static int run_sync(long call_number, int descriptor) {
    if (!is_active) return syscall(call_number, descriptor);
    struct stat metadata;
    struct file_state *file = lock_file(descriptor, &metadata);
    long operation_count = 1, run_length = 0;
    if (!file || call_number == SYS_fsync || metadata.st_size > file->synced_bytes) {
        operation_count += JOURNAL_OPERATION_COUNT;
    }
    if (file) {
        for (long page = file->dirty_start; page < file->dirty_end; page++) {
            run_length = file->page_flags[page] & DIRTY ? run_length + 1 : 0;
            operation_count += run_length % MAX_OPERATION_PAGES == 1;
            written_page_count += run_length > 0;
            file->page_flags[page] &= ~DIRTY;
        }
        *file = (struct file_state){file->inode, file->page_flags, 0, 0, metadata.st_size};
    } else {
        pthread_mutex_lock(&mutex);
    }
    sync_count++;
    write_count += operation_count;
    pthread_mutex_unlock(&mutex);
    run_operations(operation_count);
    sleep_until(get_time_ns() + sync_ns);
    return 0;
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
