// Preloaded, it gives every folder named `spool` a disk of its own, of 48 MiB.

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static off_t size_of(const char *folder) {
    DIR *listing = opendir(folder);
    if (!listing) return 0;
    off_t size = 0;
    struct stat file;
    for (struct dirent *entry; (entry = readdir(listing));)
        if (fstatat(dirfd(listing), entry->d_name, &file, 0) == 0) size += file.st_size;
    closedir(listing);
    return size;
}

ssize_t write(int file, const void *bytes, size_t count) {
    char link[32], path[1024] = {0}, *name;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && (name = strstr(path, "/spool/"))) {
        name[sizeof "/spool"] = 0;
        if (size_of(path) + count > 48 << 20) return errno = ENOSPC, -1;
    }
    return syscall(SYS_write, file, bytes, count);
}
