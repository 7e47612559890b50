// Preloaded, it lets the process start only $THREAD_ROOM threads.

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <string>

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*run)(void*), void* argument) {
  static std::atomic<int> room = std::stoi(std::getenv("THREAD_ROOM"));
  static const auto real =
      reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  return room-- > 0 ? real(thread, attributes, run, argument) : EAGAIN;
}
