// Each argument names a bug.
#include <glog/logging.h>
#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>
#define BUG __attribute__((noinline))
volatile int sink;
namespace kiln {
using Shelves = std::map<int, int>;
BUG Shelves *gone() { auto *s = new Shelves{{1, 2}}; delete s; return s; }
BUG void find_pot(Shelves *s) { sink = s->find(1)->second; }
BUG void find_lid(Shelves *s) { sink = s->find(2)->second; }
BUG void heat(int n) { CHECK_GT(n, 900); sink++; }
BUG void cool(int n) { LOG(FATAL) << n; }
BUG void pick(int n) { std::vector<int> v(2); sink = v.at(n); }
namespace {
template <class T> struct Rack { std::vector<T> *all; BUG void fill(int n) { all = new std::vector<T>(n); sink++; } };
}
BUG void stock(int n) { Rack<long> r; r.fill(n); *(void *volatile *)&r.all = nullptr; }
}
int main(int argc, char **argv) {
  std::string bug = argv[argc - 1];
  if (bug == "pot") kiln::find_pot(kiln::gone());
  if (bug == "lid") kiln::find_lid(kiln::gone());
  if (bug == "check") kiln::heat(argc);
  if (bug == "fatal") kiln::cool(argc);
  if (bug == "throw") kiln::pick(argc);
  if (bug == "leak") kiln::stock(argc);
  return 0;
}
