#pragma once

#include "base/result.h"
#include "meeting/admission.h"

// The one rule for what a node may do. It has no clock, so no timer of its own can open it.
//
// It does not concern what a node says of itself in order to get in, or of what it has already done: its
// ticket, its goodbye, its seal, and the badges and countersignatures that it owes.
namespace tidemesh::meeting {

enum class Deed : uint8_t {
  seat_guests,    // who may have to wait until it serves them
  serve_guests,   // with media, keys, names and the record
  serve_members,  // the same
  share_history,
  sign,       // or take a guest's word, for the record or the floor
  take_part,  // the same for its own user
  watch,      // the call or its record, by its own user
  order,
  end_wait,    // by an order against those who hold it up
  admit_host,  // by the order of a guest who chairs
  witness,     // that a removal was obeyed, or that somebody is in
};

// What a node knows of the entries that decide who is in.
enum class Knowledge : uint8_t {
  lacking,  // it has heard of more, or has yet to ask
  alone,    // it has heard of no more, and finds nobody to ask
  damaged,  // the same, but its log has lost records, of which any may be a removal
  current,
};

struct Footing {
  Standing standing = Standing::admitted;  // by its own log
  Knowledge knowledge = Knowledge::lacking;
  bool may_be_in = false;     // its log shuts it out, and may be behind
  bool has_searched = false;  // every door that is up has had time to answer
  bool is_cut_off = false;
  bool is_held_up = false;  // for long, by members who claim more
  bool is_leaving = false;
  bool has_lapsed = false;  // it is a relay whose admission has run out
  // Its user is out by themselves if the door has closed since they left, and the node stayed for its
  // callers.
  Standing user = Standing::admitted;

  // As its user and its guests are told.
  Standing shown() const;
};

bool allows(const Footing& footing, Deed deed);
// The same, with the reason for a refusal.
Result<> check(const Footing& footing, Deed deed);
Result<> check_standing(Standing standing);

}  // namespace tidemesh::meeting
