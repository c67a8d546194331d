/* Appends to the file at SYNC_LOG_PATH what each sync of a process that preloads it makes durable:
 * "content PATH" for a file, and "name PATH" for each entry of a directory. */
#define _GNU_SOURCE
#include <dirent.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void log_sync(int descriptor) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    FILE *log = fopen(getenv("SYNC_LOG_PATH"), "a");
    if (!log || readlink(link, path, sizeof path - 1) < 0) abort();
    DIR *directory = opendir(path);
    if (directory) {
        for (struct dirent *entry; (entry = readdir(directory));)
            fprintf(log, "name %s/%s\n", path, entry->d_name);
        closedir(directory);
    } else {
        fprintf(log, "content %s\n", path);
    }
    fclose(log);
}

int fsync(int descriptor) {
    log_sync(descriptor);
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    log_sync(descriptor);
    return syscall(SYS_fdatasync, descriptor);
}
