#pragma once

#include <map>
#include <string>

#include "node/node.h"
#include "record/record.h"

namespace tidemesh::lab {

std::unique_ptr<Delivery> make_textbook(const DeliveryContext& context, Instant now);
std::unique_ptr<Delivery> make_sfu(const DeliveryContext& context, Instant now);
std::unique_ptr<Delivery> make_sfu_rack(const DeliveryContext& context, Instant now);
// Adds a data centre's servers to the meeting, in the region nearest to everyone. They watch no camera.
void add_rack(Record& record);

struct Design {
  DeliveryFactory delivery = nullptr;
  void (*prepare)(Record&) = nullptr;  // if it needs machines that the scenario does not have
  bool flows = false;                  // as in Tuning
};

// What `--design` can name: Tidemesh's own delivery, and the rivals that it is measured against.
inline const std::map<std::string, Design> kDesigns = {
    {"tidemesh", {}},
    {"flows", {.flows = true}},
    {"textbook", {make_textbook}},
    {"sfu", {make_sfu}},
    {"sfu-datacentre", {make_sfu_rack, add_rack}},
};

}  // namespace tidemesh::lab
