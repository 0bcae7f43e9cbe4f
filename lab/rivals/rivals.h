#pragma once

#include <map>
#include <string>

#include "node/node.h"

namespace tidemesh::lab {

// What `--design` can name: Tidemesh's own delivery, and the rivals that it is measured against.
inline const std::map<std::string, DeliveryFactory> kDesigns = {
    {"tidemesh", nullptr},
};

}  // namespace tidemesh::lab
