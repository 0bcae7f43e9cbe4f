#pragma once

#include "keepers/block.h"

// What keepers say to each other, and keep on their disks. The words are those of "Paxos Made Simple".
namespace tidemesh::keepers {

// No two proposers ever have the same, since no two runs have the same tag.
struct ProposalNumber {
  uint64_t round = 0;
  RunTag run{};

  auto operator<=>(const ProposalNumber&) const = default;
  static void fields(auto& code, auto& m) {
    code(m.round, m.run);
    code.require(m.round <= Block::kMostNumber);
  }
};

// From a proposer. Each kind may be lost, repeated or overtaken.
struct Request {
  enum class Kind : uint8_t {
    prepare,  // phase 1, for the next block and all after it
    accept,   // phase 2. With no block it only asks whether the promise still stands.
    poll,     // of a node that may become a keeper. It promises nothing.
  };
  Kind kind = Kind::poll;
  Digest root = 0;
  ProposalNumber number{};
  uint64_t sequence = 0;       // to be given back
  uint64_t length = 0;         // of the proposer's chain
  std::vector<Block> block{};  // at most one
  std::vector<Id> offered{};   // in its place: fetch these, and say which are on your disk

  static void fields(auto& code, auto& m) {
    code(m.kind, m.root, m.number, m.sequence, m.length, m.block, m.offered);
    code.require(m.kind <= Kind::poll && m.block.size() <= (m.kind == Kind::accept ? 1 : 0) &&
                 m.offered.size() <= Block::kMostIds);
  }
};

// What a node says of itself, for the choice of keepers. No guarantee rests on it.
struct Fitness {
  bool is_caught_up = false;
  bool is_leaving = false;
  bool is_relay = false;

  static void fields(auto& code, auto& m) { code(m.is_caught_up, m.is_leaving, m.is_relay); }
};

// An acceptor's state, as it is on its disk, after that request had come.
struct Response {
  Request::Kind kind = Request::Kind::poll;
  ProposalNumber number{};
  uint64_t sequence = 0;

  uint64_t disk = 0;
  Digest root = 0;
  uint64_t length = 0;  // of its chain
  ProposalNumber promised{};
  ProposalNumber accepted{};
  uint64_t accepted_place = 0;  // the number of that block
  std::vector<Block> block{};   // that block, for a prepare that may need it
  std::vector<Id> held{};       // of those that were offered
  Fitness fitness{};

  static void fields(auto& code, auto& m) {
    code(m.kind, m.number, m.sequence, m.disk, m.root, m.length, m.promised, m.accepted, m.accepted_place,
         m.block, m.held, m.fitness);
    code.require(m.kind <= Request::Kind::poll && m.block.size() <= 1 && m.held.size() <= Block::kMostIds);
  }
};

// All that an acceptor must remember. Each takes the place of the last.
struct Pledge {
  uint64_t disk = 0;
  uint64_t era = 0;  // in which the rest was given
  Digest root = 0;
  ProposalNumber promised{};
  ProposalNumber accepted{};
  std::vector<Block> block{};  // the last that it accepted, if any

  static void fields(auto& code, auto& m) {
    code(m.disk, m.era, m.root, m.promised, m.accepted, m.block);
    code.require(m.block.size() <= 1);
  }
};

}  // namespace tidemesh::keepers
