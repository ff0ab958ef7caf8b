// Anybody can take any name, so an account's id stands beside one that could pass for another's.

import { h, type Child } from "../page/dom.ts";
import { shortId } from "../page/format.ts";

interface Named {
  account: string;
  name: string | null;
}

/** The first account seen under each short id. */
const firsts = new Map<string, string>();
/** The accounts seen under each bare name. */
const bearers = new Map<string, Set<string>>();

/** Letters of other scripts that look Latin. A name that has no others, or Latin ones too, may be posing. */
const POSERS = /[аеорсухіјѕԁһӏԛԝАВЕКМНОРСТХІЈЅονΑΒΕΖΗΙΚΜΝΟΡΤΥΧ]/gu;

const bare = (name: string) =>
  name
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[^\p{L}\p{N}]|\p{Default_Ignorable_Code_Point}/gu, "")
    .replace(/[i1]/g, "l")
    .replaceAll("0", "o");

export function noteNames(people: Named[]): void {
  for (const { account, name } of people) {
    const key = bare(name ?? "");
    bearers.set(key, (bearers.get(key) ?? new Set<string>()).add(account));
  }
}

export function isAlike({ name }: Named): boolean {
  const key = bare(name ?? "");
  const rest = name?.replace(POSERS, "") ?? "";
  const mayPose = rest !== name && (/\p{sc=Latin}/u.test(rest) || !/\p{L}/u.test(rest));
  return !key || mayPose || (bearers.get(key)?.size ?? 0) > 1;
}

export const idIfAlike = (person: Named): Child => isAlike(person) && accountId(person.account);

/** Eight digits can be matched by trying keys, so a double is written out. */
export function accountId(account: string): Element {
  const short = shortId(account);
  if (!firsts.has(short)) firsts.set(short, account);
  return firsts.get(short) === account
    ? h("code", { title: `Account ${account}` }, short)
    : h("code", { class: "warn", title: "Its id starts like another's" }, account.slice(0, 16));
}
