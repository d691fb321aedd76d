#include <cstdlib>
#include <exception>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>
#define APART __attribute__((noinline))

APART int row(int i) { return std::vector<int>().at(i); }
APART int first(int) { return std::optional<int>().value(); }
APART int header(int i) { throw std::runtime_error("bad header at " + std::to_string(i)); }
APART int palette(int i) { throw std::runtime_error("bad palette at " + std::to_string(i)); }
APART int job(int n, int i) {
  std::string held(40, 'x');
  return (n == 0 ? row : n == 1 ? first : n == 2 ? header : palette)(i) + held[i];
}
APART int logged(int n, int i) {
  try {
    return job(n, i);
  } catch (...) {
    throw;
  }
}
APART int sealed(int n, int i) noexcept { return job(n, i); }

APART int get_u8(char *p) { return *p; }
APART int get_u16(char *p) { return get_u8(p) * 256 + 1; }
APART int get_varint(char *p) { return get_u16(p) & 127; }
APART int read_header(char *p) { return get_varint(p + 4) + 1; }
APART int read_palette(char *p) { return get_varint(p + 5) + 2; }

char *volatile kept;
APART void drop_row() { free(kept); }
APART void drop_palette(char *p) { kept = p; free(p); }

int main(int, char **argv) {
  int n = atoi(argv[1]), i = atoi(argv[2]);
  if (n <= 4) return logged(n - 1, i);
  if (n <= 8) return sealed(n - 5, i);
  kept = (char *)calloc(4, 1);
  if (n <= 10) return n == 9 ? read_header(kept) : read_palette(kept);
  if (n == 11) drop_row(); else drop_palette(kept);
  return get_u8(kept);
}
