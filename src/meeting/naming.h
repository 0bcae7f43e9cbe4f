#pragma once

#include "meeting/orders.h"

// Whom a chair means. A name is only a handle, which anybody can take, so in doubt the chair is asked for an
// id.
namespace tidemesh::meeting {

// Texts are `same` but for capitals, spare spaces, unseen marks, and how their letters are encoded.
enum class Likeness : uint8_t { none, but_for_accents, same };
Likeness likeness(std::string_view a, std::string_view b);
// Nor the vowel signs of Hebrew and Arabic, which few people type.
std::u32string without_accents(std::u32string letters);
bool looks_blank(std::string_view text);

// `who` is an id, the start of one, or a name. With `to_trust`, a name must be that of somebody who has been
// let in, and of nobody else.
Result<Named> find_person(const Situation& at, const std::string& who, bool to_trust);

}  // namespace tidemesh::meeting
