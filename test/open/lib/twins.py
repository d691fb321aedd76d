"""Real logs of one program, built with gcc and with clang."""

from faults import *


def crash_logs(scratch, source):
    """Builds a program with both compilers. log(compiler, argument) is the file of a fresh run."""
    (scratch / "read.cc").write_text(source)
    for cc in ("g++", "clang++"):
        subprocess.run(
            [cc, "-g", "-O0", "-fsanitize=address", "read.cc", "-o", cc + ".bin"], cwd=scratch, check=True
        )

    def log(cc, argument):
        path = scratch / f"{cc}-{argument}-{random.random()}.log"
        path.write_bytes(subprocess.run([scratch / (cc + ".bin"), argument], capture_output=True).stderr)
        need(b"read.cc:" in path.read_bytes(), f"harness: no frames from {cc}")
        return path

    return log


async def findings(node):
    return {
        f["subject"].split("read.cc ")[-1]: f["count"]
        for f in (await node.get("/v1/findings?min_count=0"))["findings"]
    }


TWO_PEEKS = """#include <cstdlib>
namespace png {
static int peek(char *p, int i) { return p[i]; }
}
namespace gif {
static int peek(char *p, int i) { return p[i + 1]; }
}
int main(int, char **argv) {
  char *p = (char *)malloc(8);
  if (argv[1][0] == 'p') return png::peek(p, 8);
  return gif::peek(p, 8);
}
"""
