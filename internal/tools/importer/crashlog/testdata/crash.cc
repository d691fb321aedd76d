#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <vector>
namespace png {
struct Row { char *bytes; int at(int i) const { return bytes[i]; } };
void copy(char *to, const char *from, size_t n) { memcpy(to, from, n); }
int over(int n) { Row r{(char *)malloc(8)}; int v = r.at(n); free(r.bytes); return v; }
void header(int n) { char *p = (char *)malloc(8); char s[64] = {}; copy(p, s, n); free(p); }
void palette(int n) { char *p = (char *)malloc(8); char s[64] = {}; copy(p, s, n); free(p); }
int stale() { char *p = (char *)malloc(8); free(p); return p[1]; }
void twice() { char *p = (char *)malloc(8); free(p); free(p); }
int null(int *p) { return *p; }
int even(int n);
int odd(int n) { volatile char pad[40]; pad[0] = n; return even(n + 1) + pad[0]; }
int even(int n) { volatile char pad[40]; pad[0] = n; return odd(n + 1) + pad[0]; }
void leak(int n) { (void)strdup("a"); for (int i = 0; i < n; i++) (void)new int[4]; }
int sum(int n) { int a = INT_MAX; a += n; int b = 1 << (n + 30); return a + b; }
int item(int n) { std::vector<int> v(2); return v.data()[n]; }
}
int main(int argc, char **argv) {
  int n = argc > 2 ? atoi(argv[2]) : 9;
  switch (argv[1][0]) {
  case 'o': return png::over(n);
  case 'h': png::header(n); break;
  case 'p': png::palette(n); break;
  case 's': return png::stale();
  case 'T': std::thread(png::stale).join(); break;
  case 't': png::twice(); break;
  case 'n': return png::null(nullptr);
  case 'r': return png::odd(n);
  case 'l': png::leak(n); break;
  case 'u': return png::sum(n);
  case 'a': abort();
  case 'm': return malloc(1UL << 60) != 0;
  }
}
