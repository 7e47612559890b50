#pragma once

#include <memory>
#include <utility>

#include "common/base/slab.h"

namespace weir::owner {

// Makes objects that come and go at a high rate without an allocation. It must outlive them.
template <class T>
class Pool {
  struct Release {
    void operator()(T* /*object*/) const { slab->Remove(index); }

    Slab<T>* slab;
    uint32_t index;
  };

 public:
  using Pointer = std::unique_ptr<T, Release>;

  template <class... Args>
  Pointer Make(Args&&... args) {
    const uint32_t index = slab_.Add(std::forward<Args>(args)...);
    return {&slab_[index], Release{&slab_, index}};
  }

 private:
  Slab<T> slab_;
};

}  // namespace weir::owner
