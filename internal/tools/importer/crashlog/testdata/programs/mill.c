// Each argument names a bug. Built with -DFUZZ, the input does.
#include <assert.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define BUG __attribute__((noinline))
volatile int sacks, grain; void *volatile kept;
pthread_mutex_t gate = PTHREAD_MUTEX_INITIALIZER, wheel = PTHREAD_MUTEX_INITIALIZER;
BUG void label(const char *text) { char *to = kept = malloc(4); strcpy(to, text); puts(to); }
BUG void weigh(int n) { assert(n > 100); sacks++; }
BUG void spin(void) { for (;;) sacks++; }
BUG void hoard(int n) { kept = malloc(3000000000u + n); sacks++; }
BUG void leave(void) { exit(3); }
BUG void sift(int n) { int *p = kept = malloc(4 * n); p = kept; if (p[1]) puts("set"); }
BUG void *fill(void *late) { if (late) usleep(50000); sacks = 1; return 0; }
BUG void *count(void *late) { if (late) usleep(50000); return (void *)(intptr_t)sacks; }
BUG void *drain(void *late) { if (late) usleep(50000); sacks = 0; return 0; }
BUG void *open_first(void *late) { if (late) usleep(50000); pthread_mutex_lock(&gate); pthread_mutex_lock(&wheel); pthread_mutex_unlock(&wheel); pthread_mutex_unlock(&gate); return 0; }
BUG void *turn_first(void *late) { if (late) usleep(50000); pthread_mutex_lock(&wheel); pthread_mutex_lock(&gate); pthread_mutex_unlock(&gate); pthread_mutex_unlock(&wheel); return 0; }
void both(void *(*a)(void *), void *(*b)(void *)) {
  pthread_t x, y; int swap = getenv("SWAP") != 0;
  pthread_create(&x, 0, a, swap ? &x : 0); pthread_create(&y, 0, b, swap ? 0 : &y); pthread_join(x, 0); pthread_join(y, 0);
}
BUG void run(const char *bug) {
  int n = strlen(bug);
  if (!strcmp(bug, "label")) label(bug);
  if (!strcmp(bug, "assert")) weigh(n);
  if (!strcmp(bug, "timeout")) spin();
  if (!strcmp(bug, "memory")) hoard(n);
  if (!strcmp(bug, "exit")) leave();
  if (!strcmp(bug, "unset")) sift(n);
  if (!strcmp(bug, "race")) both(fill, count);
  if (!strcmp(bug, "race2")) both(fill, drain);
  if (!strcmp(bug, "locks")) both(open_first, turn_first);
  grain++;
}
#ifdef FUZZ
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) { char bug[16] = {0}; memcpy(bug, data, size < 15 ? size : 15); run(bug); return 0; }
#else
int main(int argc, char **argv) { run(argv[argc - 1]); return 0; }
#endif
