/* Preloaded by test_containment.py in the place of the C library's sinh. */

#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

static double recurse(double x) { return 1 + recurse(x); }

double sinh(double how) {
    /* A coordinator calls it too, to estimate. */
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    if (strcmp(thread, "compute") != 0) return 0;

    if (how == 1) abort();
    if (how == 2) return recurse(how);
    if (how == 3) return *(volatile double *)8;
    /* Memory that the program's allocator never sees. */
    static _Atomic int blocks;
    while (how == 4) {
        memset(malloc(64 << 10), 1, 64 << 10);
        if (++blocks > 2000) usleep(4000);
    }
    return 0;
}
