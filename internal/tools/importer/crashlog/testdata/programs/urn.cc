#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>
#include <cstdlib>
#define KEEP __attribute__((noinline))
namespace urn {
KEEP static int peek(char *p) { return p[9]; }
namespace {
struct Reader { char *p; KEEP int get(int i) { return p[i]; } KEEP int read() { return p[9]; } KEEP int recv() { return p[9]; }
  KEEP int operator[](int i) { return p[i]; } };
struct Lid { char *p; KEEP Lid(char *q) : p(q) {} KEEP ~Lid() { p[9] = 1; } };
template <class T> KEEP T pick(T *p) { return p[9]; }
}
struct Row { char *p; KEEP int at(int i) { return p[i]; } KEEP int read() { return p[9]; } KEEP explicit operator bool() { return p[9]; } };
struct Col { char *p; KEEP int at(int i) { return p[i]; } };
template <class T> struct Box { T *p; KEEP T get(int i) const { return p[i]; } };
KEEP int decode(char *p) { auto f = [p](int i) KEEP { return p[i]; }; return f(9) + 1; }
KEEP int generic(char *p) { auto f = [p](auto i) KEEP { return p[i]; }; return f(9) + 1; }
KEEP int viafn(char *p) { std::function<int(int)> f = [p](int i) { return p[i]; }; return f(9) + 1; }
KEEP void sorted(char *p) { std::vector<int> v{9, 1, 2}; std::sort(v.begin(), v.end(), [p](int a, int b) { return p[a] < p[b]; }); }
KEEP void threaded(char *p) { std::thread t([p] { p[9] = 1; }); t.join(); }
KEEP int stale() { std::vector<int> v{1}; int *q = &v[0]; v.resize(99); return *q; }
KEEP int thrown(int n) { std::vector<int> v; return v.at(n); }
KEEP void mismatch() { int *volatile q = new int[4]; delete q; }
KEEP void leak() { auto *volatile s = new std::string(99, 'x'); s = nullptr; }
KEEP std::string name(char *p) { return std::string(p, 12); }
KEEP int local(char *p) { struct In { KEEP static int go(char *p) { return p[9]; } }; return In::go(p) + 1; }
struct Base { virtual int run(char *) = 0; }; struct Other { virtual int x() { return 0; } };
struct Both : Other, Base { KEEP int run(char *p) override { return p[9]; } };
KEEP char *huge() { return new char[0xe100000000]; }
inline namespace v2 { KEEP int inl(char *p) { return p[9]; } }
KEEP int ptr(char *p, int (*f)(char *)) { return f(p) + 1; }
}
using namespace urn;
int main(int, char **argv) {
  char *p = (char *)calloc(4, 1); int r = 0;
  switch (atoi(argv[1])) {
  case 1: r = peek(p); break; case 2: r = Reader{p}.get(9); break; case 3: r = Reader{p}.read(); break; case 4: r = Reader{p}.recv(); break;
  case 5: r = Reader{p}[9]; break; case 6: { Lid l(p); } break; case 7: r = pick(p); break; case 8: r = Row{p}.at(9); break;
  case 9: r = Col{p}.at(9); break; case 10: r = bool(Row{p}); break; case 11: r = Box<char>{p}.get(9); break; case 12: r = decode(p); break;
  case 13: r = generic(p); break; case 14: r = viafn(p); break; case 15: sorted(p); break; case 16: threaded(p); break; case 17: r = stale(); break;
  case 18: r = thrown(3); break; case 19: mismatch(); break; case 20: leak(); break; case 21: r = name(p).size(); break; case 22: r = local(p); break;
  case 23: { Both b; Base *volatile q = &b; r = q->run(p); } break; case 24: r = !huge(); break; case 25: r = inl(p); break;
  case 26: r = ptr(p, [](char *q) -> int { return q[9]; }); break; case 27: r = Row{p}.read(); break;
  }
  free(p);
  return r;
}
