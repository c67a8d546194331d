/* Injects disk errors into a test process through LD_PRELOAD. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The file at TIWA_READ_FAULT_PATH holds "inode start_offset end_offset skip_count failure_count".
 * Of the reads that overlap that range, skip_count succeed, and then failure_count fail with EIO. */
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    long long inode, start_offset, end_offset, skip_count, failure_count;
    struct stat metadata;
    int is_failing = 0;
    FILE *file = fopen(getenv("TIWA_READ_FAULT_PATH"), "r+");
    if (file
        && fscanf(file, "%lld %lld %lld %lld %lld", &inode, &start_offset, &end_offset, &skip_count,
                  &failure_count) == 5
        && fstat(descriptor, &metadata) == 0 && (long long)metadata.st_ino == inode
        && offset < end_offset && offset + (long long)byte_count > start_offset) {
        is_failing = skip_count <= 0 && failure_count > 0;
        rewind(file);
        fprintf(file, "%lld %lld %lld %lld %lld\n", inode, start_offset, end_offset, skip_count - 1,
                failure_count - is_failing);
    }
    if (file) fclose(file);
    if (!is_failing) return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
    errno = EIO;
    return -1;
}

/* The file at TIWA_SYNC_FAULT_PATH holds "inode is_blocking". A sync of that inode creates the file
 * at TIWA_SYNC_STARTED_PATH. Each one then fails with EIO, or else the first waits until the fault's
 * file is deleted or replaced. */
static int run_sync(long call_number, int descriptor) {
    long long inode = 0, is_blocking = 0;
    struct stat metadata;
    FILE *file = fopen(getenv("TIWA_SYNC_FAULT_PATH"), "r");
    int is_faulty = file && fscanf(file, "%lld %lld", &inode, &is_blocking) == 2
                    && fstat(descriptor, &metadata) == 0 && (long long)metadata.st_ino == inode;
    FILE *started = is_faulty ? fopen(getenv("TIWA_SYNC_STARTED_PATH"), "wx") : NULL;
    while (started && is_blocking && fstat(fileno(file), &metadata) == 0 && metadata.st_nlink > 0) {
        usleep(1000);
    }
    if (started) fclose(started);
    if (file) fclose(file);
    if (!is_faulty || is_blocking) return syscall(call_number, descriptor);
    errno = EIO;
    return -1;
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
