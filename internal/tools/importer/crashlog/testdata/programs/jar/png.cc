#include "jar.h"
namespace png {
KEEP static int peek(char *p) { return p[9]; }
KEEP static int row(char *p) { return copy(p) + 1; }
KEEP static int header(char *p) { return row(p) + 1; }
KEEP static int hook(char *p) { return p[9]; }
KEEP static int width(char *p) { return Span{p}.at(9) + 1; }
namespace detail { KEEP static int crc(char *p) { return p[9]; } }
KEEP int size(char *p) { return p[9]; }
KEEP int load(char *p, int how) {
  if (how == 0) return peek(p) + 1;
  if (how == 1) return header(p) + 2;
  if (how == 2) return each(p, hook) + 3;
  if (how == 3) return width(p) + 4;
  return detail::crc(p) + 5;
}
}
