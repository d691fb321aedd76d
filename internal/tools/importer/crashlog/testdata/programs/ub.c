#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <stdbool.h>
#define KEEP __attribute__((noinline))
struct s { int a; int t[4]; int z; };
KEEP int add(int a) { return a + INT_MAX; }
KEEP int neg(int a) { return -a; }
KEEP int dv(int a, int b) { return a / b; }
KEEP int shl(int a, int b) { return a << b; }
KEEP int idx(struct s *s, int i) { return s->t[i]; }
KEEP int mis(char *p) { return *(int *)(p + 1); }
KEEP void mis2(char *p) { *(int *)(p + 1) = 1; }
KEEP int mem(struct s *s) { return s->a; }
KEEP int ld(int *p) { return *p; }
KEEP int bo(bool *b) { return *b; }
KEEP int vla(int n) { int v[n]; return sizeof v; }
KEEP void nn(char *p, int n) { memcpy(p, p, n); }
KEEP int clz(int n) { return __builtin_clz(n); }
KEEP char *po(char *p, long n) { return p + n; }
KEEP int fl(double d) { return d; }
KEEP int un(int n) { if (n) __builtin_unreachable(); return 0; }
KEEP __attribute__((returns_nonnull)) char *rn(char *p) { return p; }
int main(int argc, char **argv) {
  struct s s = {0}; char b[16] __attribute__((aligned(8))) = {7};
  switch (atoi(argv[1])) {
  case 1: add(1); break; case 2: neg(INT_MIN); break; case 3: dv(1, 0); break; case 4: dv(INT_MIN, -1); break;
  case 5: shl(1, 40); break; case 6: shl(1, -1); break; case 7: shl(-1, 1); break; case 8: shl(7, 31); break;
  case 9: idx(&s, 4); break; case 10: mis(b); break; case 11: mis2(b); break; case 12: mem(0); break; case 13: ld(0); break;
  case 14: bo((bool *)b); break; case 15: vla(-1); break; case 16: nn(0, 0); break; case 17: clz(0); break;
  case 18: po(b, LONG_MIN); break; case 19: fl(1e30); break; case 20: un(1); break; case 21: rn(0); break;
  case 22: mem((struct s *)(b + 1)); break; case 23: po(0, 1); break;
  case 24: fprintf(stderr, "login token=Zq81xKw7"); add(1); break;
  }
  return 0;
}
