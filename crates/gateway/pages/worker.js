self.addEventListener("install",()=>{self.skipWaiting()});self.addEventListener("push",o=>{o.data&&o.waitUntil(r(o.data.json()))});self.addEventListener("notificationclick",o=>{o.notification.close(),
o.waitUntil(l(String(o.notification.data)))});function r({type:o,data:i}){let[e,t]=[i.kind==="direct",o==="message"],s=e?"Would like to write to you":`Invites you to ${i.room_name}`,n=t&&!e?`${i.from_name}\
 in ${i.room_name}`:i.from_name,c={body:t?i.text||i.file||"A new message":s,data:t?`#message=${i.room}.${i.id}`:"",icon:"assets/icon.png",tag:i.room,renotify:!0};return self.registration.showNotification(
n,c)}async function l(o){let{scope:i}=self.registration,t=(await self.clients.matchAll({type:"window",includeUncontrolled:!0})).find(({url:s})=>s.split(/[?#]/)[0]===i);return o&&t?.postMessage(o),t?.focus()??
self.clients.openWindow(i+o)}
