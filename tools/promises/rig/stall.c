// Preloaded, it holds up each sync of a file under a folder called nat for as long as the file $STALL exists.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_the_stall(long call, int descriptor) {
    char link[40], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/nat/"))
        while (access(getenv("STALL"), F_OK) == 0) usleep(2000);
    return syscall(call, descriptor);
}

int fsync(int descriptor) { return sync_after_the_stall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_after_the_stall(SYS_fdatasync, descriptor); }
