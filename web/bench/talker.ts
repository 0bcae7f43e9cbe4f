// A steady note at a node, for laptop.ts: web/run bench/talker.ts SOCKET
// It is a program of its own, because the pauses in which that one collects garbage would break the note.

import { addVoice, recordNote } from "../test/harness/voices";

const voice = await addVoice({ after() {} }, { socket: process.argv[2]! }, await recordNote(500));
voice.talks = true;
