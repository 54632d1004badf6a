/* Faults of a disk that harm no byte. Each lasts while the file that its variable names exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_on(const char *fault) { return access(getenv(fault), F_OK) == 0; }

/* Only the first call to come here hangs, in whichever process. */
static void hang_once(const char *fault) {
    int flag = syscall(SYS_openat, AT_FDCWD, getenv(fault), O_RDONLY | O_CLOEXEC);
    if (flag < 0) return;
    if (flock(flag, LOCK_EX | LOCK_NB) == 0) while (is_on(fault)) usleep(20000);
    close(flag);
}

/* UNREADABLE: no stored file can be opened. ONE_OPEN: the making of a draft hangs.
   FROZEN: no opening of a file in HUNG_FOLDER returns. */
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (strstr(path, ".parquet") && is_on("UNREADABLE")) return errno = EIO, -1;
    if (strstr(path, "/drafts/")) hang_once("ONE_OPEN");
    while (strstr(path, getenv("HUNG_FOLDER")) && is_on("FROZEN")) usleep(20000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

/* ONE_SYNC: the sync of a stored file hangs. */
int fsync(int fd) {
    char own[64], path[4096] = "";
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    if (readlink(own, path, sizeof path - 1) > 0 && strstr(path, ".parquet")) hang_once("ONE_SYNC");
    return syscall(SYS_fsync, fd);
}
