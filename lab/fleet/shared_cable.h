#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "platform/descriptor.h"
#include "shim/cable.h"

namespace tidemesh::lab {

// The switch's end of a Cable.
struct SharedCable {
  static Result<SharedCable> create();
  // By which a node opens it.
  std::string path() const;

  Fd fd;
  std::shared_ptr<Cable> cable;
};

}  // namespace tidemesh::lab
