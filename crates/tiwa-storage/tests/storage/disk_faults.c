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
