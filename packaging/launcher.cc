// The archive's bin/weir and bin/etcd. Linked statically, it starts the program of its own name
// with the archive's loader and libraries, so that the machine needs none of its own. A program
// cannot ask for that by itself: the loader's path in it must be absolute.
//
// libexec/NAME is a copy of the loader, which makes NAME what ps and top show.

#include <sys/auxv.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <vector>

int main(int argc, char** argv) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* started_as = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  std::error_code error;
  const std::filesystem::path self = std::filesystem::canonical(started_as, error);
  const std::filesystem::path top = self.parent_path().parent_path();
  const std::string loader = top / "libexec" / self.filename();
  const std::string program = loader + ".elf";
  const std::string libraries = (top / "lib/weir:").string() + (top / "libexec/runtime").string();

  std::vector<const char*> words = {loader.c_str(), "--library-path", libraries.c_str(),
                                    program.c_str()};
  words.insert(words.end(), argv + 1, argv + argc);
  words.push_back(nullptr);
  setenv("WEIR_LAUNCHER", self.c_str(), 1);
  execv(loader.c_str(), const_cast<char**>(words.data()));
  std::perror(("cannot run " + loader).c_str());
  return 1;
}
