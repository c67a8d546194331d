// A preloaded library that adds CLOCK_OFFSET_S seconds to a process's wall clock.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static long long offset_s;

__attribute__((constructor)) static void initialize_clock(void) {
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    offset_s = atoll(getenv("CLOCK_OFFSET_S"));
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = read_real_clock(clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) {
        time->tv_sec += offset_s;
    }
    return result;
}
