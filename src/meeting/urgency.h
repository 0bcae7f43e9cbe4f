#pragma once

#include "meeting/entry.h"

namespace tidemesh::meeting {

// In which order orders are sent. Each kind comes after those without which it cannot be checked.
enum class Urgency : uint8_t {
  founding,
  authority,  // who chairs
  pass,       // the certificates of the two who talk, or a closed door would part them
  barrier,    // who is kept out
  floor,      // who may speak and be seen
  bulk,       // certificates: there may be hundreds, and nobody is let in by mistake for want of one
};

inline Urgency urgency_of(const Entry& order) {
  if (order.as<Founding>()) return Urgency::founding;
  if (order.as<Appointment>() || order.as<Dismissal>()) return Urgency::authority;
  if (order.as<Removal>() || order.as<Door>() || order.as<NewLink>()) return Urgency::barrier;
  return order.as<Certificate>() ? Urgency::bulk : Urgency::floor;
}

}  // namespace tidemesh::meeting
