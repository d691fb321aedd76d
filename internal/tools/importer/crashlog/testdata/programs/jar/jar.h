#define KEEP __attribute__((noinline))
int copy(char *p);
int each(char *p, int (*f)(char *));
struct Span { char *p; int at(int i); };
namespace png { int size(char *), load(char *, int); }
namespace gif { int size(char *), load(char *, int); }
