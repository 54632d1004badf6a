/* Faults of a disk that harm no byte. Each lasts while the file that its variable names exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_on(const char *fault) { return access(getenv(fault), F_OK) == 0; }

/* UNREADABLE: no stored file can be opened. */
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (strstr(path, ".parquet") && is_on("UNREADABLE")) return errno = EIO, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

/* HUNG: no sync in HUNG_FOLDER returns. */
int fsync(int fd) {
    char own[64], path[4096] = "";
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    if (readlink(own, path, sizeof path - 1) > 0 && strstr(path, getenv("HUNG_FOLDER"))) {
        while (is_on("HUNG")) usleep(20000);
    }
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) { return fsync(fd); }
