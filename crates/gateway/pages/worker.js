var p=["","assets/chat.js","assets/style.css","assets/icon.svg"].map(e=>self.registration.scope+e),h=1e3,y=5e3,l=-1/0,r=()=>{},m=()=>caches.open(`ledgerpost ${self.registration.scope}`),u=e=>e.replace(
/#.*/s,""),f=({headers:e})=>!!e.get("content-security-policy")?.includes("://"),d=({url:e,method:t})=>t==="GET"&&p.includes(u(e)),g=async()=>(await m()).addAll(p);async function w(e){let[t,o]=[await m().
catch(r),u(e.request.url)],s=await t?.match(o).catch(r),i=fetch(e.request).then(async n=>o===self.registration.scope&&s&&n.ok&&f(s)&&!f(n)?s:(n.ok&&await t?.put(o,n.clone()).catch(()=>t.delete(o).catch(
r)),n));if(e.waitUntil(i.catch(r)),!s)return i;if(performance.now()-l<y)return s;let a=new Promise(n=>setTimeout(n,h)),c=await Promise.race([i,a]).catch(r);return c&&c.status<500?c:(l=performance.now(),
s)}self.addEventListener("install",()=>{self.skipWaiting()});self.addEventListener("message",e=>e.waitUntil(g()));self.addEventListener("fetch",e=>{d(e.request)&&e.respondWith(w(e))});self.addEventListener(
"push",e=>{e.data&&e.waitUntil(E(e.data.json()))});self.addEventListener("notificationclick",e=>{e.notification.close(),e.waitUntil(k(String(e.notification.data)))});function E({type:e,data:t}){let[o,
s]=[t.kind==="direct",e==="message"],i=o?"Would like to write to you":`Invites you to ${t.room_name}`,a=s&&!o?`${t.from_name} in ${t.room_name}`:t.from_name,c={body:s?t.text||t.file||"A new message":i,
data:s?`#message=${t.room}.${t.id}`:"",icon:"assets/icon.png",tag:t.room,renotify:!0};return self.registration.showNotification(a,c)}async function k(e){let{scope:t}=self.registration,s=(await self.clients.
matchAll({type:"window",includeUncontrolled:!0})).find(({url:i})=>i.split(/[?#]/)[0]===t);return e&&s?.postMessage(e),s?.focus()??self.clients.openWindow(t+e)}
