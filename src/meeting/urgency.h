#pragma once

#include "meeting/ledger.h"

namespace tidemesh::meeting {

// In which order orders are sent. Each kind comes after those without which it cannot be checked.
enum class Urgency : uint8_t {
  founding,
  authority,  // who chairs
  pass,       // the certificates of the two who talk, or a closed door would part them
  barrier,    // who is kept out
  roll,       // and who was in already; the rooms, before who is in them
  floor,      // who may speak and be seen
  bulk,       // certificates: there may be hundreds, and nobody is let in by mistake for want of one
};

inline Urgency urgency_of(const Entry& order) {
  if (order.as<Founding>()) return Urgency::founding;
  if (Chairs::is_about(order)) return Urgency::authority;
  if (order.as<Removal>() || order.subject() == kDoor || order.subject() == kLink) return Urgency::barrier;
  if (order.as<Roll>() || order.as<Amendment>() || order.as<Rooms>()) return Urgency::roll;
  return order.as<Certificate>() ? Urgency::bulk : Urgency::floor;
}

}  // namespace tidemesh::meeting
