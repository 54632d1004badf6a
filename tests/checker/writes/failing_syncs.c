/* While the file `$FAILING_SYNCS/NAME` is there, the node of that name cannot sync its tables, its
 * archive or the catalog's log. A file whose sync failed is linked into `$FAILING_SYNCS/NAME-lost`,
 * so that its bytes can be taken away later, as when the pages leave the cache. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static char order[4096];

__attribute__((constructor)) static void find_name(int count, char **arguments) {
    for (int at = 1; at + 1 < count; at++)
        if (!strcmp(arguments[at], "--name"))
            snprintf(order, sizeof order, "%s/%s", getenv("FAILING_SYNCS"), arguments[at + 1]);
}

static int sync_or_fail(long call, int fd) {
    char own[64], path[4096] = "", lost[8300];
    if (access(order, F_OK) != 0 || rand() % 2) return syscall(call, fd);
    snprintf(own, sizeof own, "/proc/self/fd/%d", fd);
    if (readlink(own, path, sizeof path - 1) < 0 || !(strstr(path, "/tables") || strstr(path, "-archive") || strstr(path, "-wal")))
        return syscall(call, fd);
    if (strstr(path, ".parquet") || strstr(path, "/drafts/")) {
        snprintf(lost, sizeof lost, "%s-lost%s", order, strrchr(path, '/'));
        linkat(AT_FDCWD, own, AT_FDCWD, lost, AT_SYMLINK_FOLLOW);
    }
    return errno = EIO, -1;
}

int fsync(int fd) { return sync_or_fail(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_or_fail(SYS_fdatasync, fd); }
