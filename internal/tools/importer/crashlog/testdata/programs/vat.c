#include <assert.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <sys/wait.h>
int parse_name(char *), inflate_row(char *), read_maps(char *), parse_route(char *);
#define KEEP __attribute__((noinline))
KEEP static int send(char *p) { return p[9]; }
KEEP static int recv(char *p) { return p[9]; }
KEEP static int wrap_free(char *p) { return p[9]; }
KEEP static void *hoard(size_t n) { return malloc(n); }
KEEP static void *hoardc(size_t n) { return calloc(n, n); }
KEEP static void label(char *p, const char *s) { strcpy(p, s); }
KEEP static void title(char *p, const char *s) { sprintf(p, "%s!", s); }
KEEP static void load(char *p, int n) { FILE *f = fopen("/dev/zero", "r"); if (fread(p, 1, n, f)) fclose(f); }
KEEP static void fetch(char *p, int n) { FILE *f = fopen("/dev/zero", "r"); if (read(fileno(f), p, n)) fclose(f); }
KEEP static void twice(char *p) { free(p); free(p); }
KEEP static void inner(char *p) { free(p + 1); }
KEEP static int local(int i) { char b[4] = {0}; volatile char *q = b; return q[i]; }
int table[4];
KEEP static int global(int i) { volatile int *q = table; return q[i]; }
KEEP static int null(volatile int *p) { return *p; }
KEEP static int share(volatile int a, volatile int b) { return a / b; }
KEEP static void weigh(int n) { assert(n > 100); }
static int order(const void *a, const void *b) { return ((char *)a)[9] - *(char *)b; }
KEEP static void rank(char *p) { qsort(p, 4, 1, order); }
KEEP static void overlap(char *p, int n) { memcpy(p, p + 1, n); }
KEEP static int length(char *p) { memset(p, 'a', 4); return strlen(p); }
KEEP static char *copy(const char *s) { return strdup(s); }
KEEP static void jump(void (*f)(void)) { f(); table[0]++; }
KEEP static void closef(FILE *f) { fclose(f); table[0]++; }
KEEP static void negative(char *p, int n) { memset(p, 0, n); }
KEEP static void show(char *p) { free(p); printf("%s\n", p); }
int main(int argc, char **argv) {
  char *p = malloc(4); int r = 0;
  switch (atoi(argv[1])) {
  case 1: r = parse_name(p); break;
  case 2: r = inflate_row(p); break;
  case 3: r = read_maps(p); break;
  case 4: r = parse_route(p); break;
  case 5: r = send(p); break;
  case 6: r = recv(p); break;
  case 7: r = wrap_free(p); break;
  case 8: r = !hoard(0xe100000000); break;
  case 9: r = !hoardc(1UL << 40); break;
  case 10: label(p, argv[0]); break;
  case 11: title(p, argv[0]); break;
  case 12: load(p, argc * 8); break;
  case 13: fetch(p, argc * 8); break;
  case 14: twice(p); break;
  case 15: inner(p); break;
  case 16: r = local(argc * 2); break;
  case 17: r = global(argc * 2); break;
  case 18: r = null(0); break;
  case 19: r = share(1, 0); break;
  case 20: weigh(argc); break;
  case 21: rank(p); break;
  case 22: overlap(p, argc); break;
  case 23: r = length(p); break;
  case 24: r = !copy(argv[0]); break;
  case 25: jump(0); break;
  case 26: closef((FILE *)8); break;
  case 27: negative(p, -argc); break;
  case 28: show(p); break;
  case 29: if (fork()) r = parse_name(p); else twice(p); break;
  }
  free(p);
  return r;
}
