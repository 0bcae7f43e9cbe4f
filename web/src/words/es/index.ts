// The Spanish catalogue, made by a model and not yet read by a translator. docs/languages.md has its terms.

import { captions } from "./captions";
import { chair } from "./chair";
import { chat } from "./chat";
import { common } from "./common";
import { connection } from "./connection";
import { far } from "./far";
import { field } from "./field";
import { files } from "./files";
import { health } from "./health";
import { invitation } from "./invitation";
import { lobby } from "./lobby";
import { minutes } from "./minutes";
import { notices } from "./notices";
import { overview } from "./overview";
import { people } from "./people";
import { refusals } from "./refusals";
import { relaying } from "./relaying";
import { rooms } from "./rooms";
import { sending } from "./sending";
import { stage } from "./stage";
import { votes } from "./votes";
import { warnings } from "./warnings";

export const spanish = {
  ...captions,
  ...chair,
  ...chat,
  ...common,
  ...connection,
  ...far,
  ...field,
  ...files,
  ...health,
  ...invitation,
  ...lobby,
  ...minutes,
  ...notices,
  ...overview,
  ...people,
  ...refusals,
  ...relaying,
  ...rooms,
  ...sending,
  ...stage,
  ...votes,
  ...warnings,
};
