// Build it with png.cc, and with a gif.cc that is png.cc with "gif" for "png".
#include <cstdlib>
#include "jar.h"
KEEP int copy(char *p) { return p[9]; }
KEEP int each(char *p, int (*f)(char *)) { return f(p) + 1; }
KEEP int Span::at(int i) { return p[i]; }
namespace {
struct Reader { char *p; KEEP int get() { return p[9]; } };
struct Writer { char *p; KEEP int get() { return p[10]; } };
struct Count { char *p; KEEP operator size_t() { return p[9]; } };
struct Pool { KEEP static void *operator new(size_t) { char *volatile p = (char *)malloc(8); p[8] = 1; return p; } };
}
namespace Bmp { KEEP static int flip(char *p) { return p[9]; } }
namespace tga { KEEP static int skip(char *p) { return p[9]; } }
namespace tga { KEEP int open(char *p) { return p[9]; } }
namespace pcx { KEEP int open(char *p) { return p[10]; } }
KEEP static int plain(char *p) { return p[9]; }
int main(int, char **argv) {
  char *p = (char *)calloc(4, 1);
  int n = atoi(argv[1]), r = 0;
  if (n <= 5) r = png::load(p, n - 1);
  else if (n <= 10) r = gif::load(p, n - 6);
  switch (n) {
  case 11: r = png::size(p); break; case 12: r = gif::size(p); break; case 13: r = Reader{p}.get(); break; case 14: r = Writer{p}.get(); break;
  case 15: r = size_t(Count{p}); break; case 16: r = !new Pool; break; case 17: r = Bmp::flip(p); break; case 18: r = tga::skip(p); break;
  case 19: r = tga::open(p); break; case 20: r = pcx::open(p); break; case 21: r = plain(p); break;
  }
  free(p);
  return r;
}
