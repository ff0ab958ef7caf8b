//! What can happen to stores.

use membership::Directory;
use replica::Intact;

use super::World;
use super::host::Data;

impl World {
    /// Cuts the power.
    pub fn kill(&mut self, host: usize) {
        let Some(life) = self.hosts[host].life.take() else { return };
        drop(life.log);
        self.hosts[host].data.disk.power_cut(self.rng.u64(..));
    }

    pub fn stop(&mut self, host: usize) {
        self.call(host, |replica, now| replica.stop(now, replica.arrival_floor()));
        self.sync(host);
        self.hosts[host].data.intact = Intact::ByMarker;
        self.kill(host);
    }

    /// Ends the process, and leaves the machine running.
    pub fn crash(&mut self, host: usize) {
        if self.hosts[host].life.take().is_some() {
            self.hosts[host].data.intact = Intact::ByMemory { clock: None };
        }
    }

    pub fn restart(&mut self, host: usize) {
        self.kill(host);
        self.start(host);
    }

    /// Stops the host, and empties its data folder, the directory included.
    pub fn wipe(&mut self, host: usize) {
        self.restore(host, Data::default());
    }

    /// Stops the host, and swaps its data folder.
    pub fn restore(&mut self, host: usize, data: Data) {
        self.kill(host);
        self.hosts[host].data = data;
    }

    /// Gives each of `hosts` up, at the first store that misses it.
    pub fn give_up(&mut self, hosts: &[usize]) {
        for &dead in hosts {
            let (dead, mut done) = (self.hosts[dead].id, false);
            for host in self.running() {
                self.call(host, |replica, now| done = done || replica.give_up(now, dead));
            }
            assert!(done);
        }
    }

    /// Cuts `hosts` off from the rest. With none, it ends the cut.
    pub fn partition(&mut self, hosts: &[usize]) {
        for (index, host) in self.hosts.iter_mut().enumerate() {
            host.side = hosts.contains(&index).into();
        }
        for host in self.running() {
            for (peer, link) in self.life(host).links.clone() {
                if self.hosts[host].side != self.hosts[peer].side {
                    self.cut.insert(link);
                }
            }
        }
    }

    /// Starts a new store, which learns the directory of `sponsor` and then joins it.
    pub fn join(&mut self, sponsor: usize) -> usize {
        let before = self.hosts[sponsor].data.directory.clone();
        let (hosts, after) = self.list(&before, 1);
        self.hosts[hosts[0]].side = self.hosts[sponsor].side;
        self.start_new(hosts[0], [&before, &after]);
        hosts[0]
    }

    /// New stores that are yet to be started, and `directory` with their listings.
    pub fn list(&mut self, directory: &Directory, count: usize) -> (Vec<usize>, Directory) {
        let hosts: Vec<_> = (0..count).map(|_| self.add_host()).collect();
        let after = hosts.iter().fold(directory.clone(), |it, &host| self.relist(host, it, true));
        (hosts, after)
    }

    /// Starts one of those, which learns a directory from `before` its listing, and one from `after`.
    pub fn start_new(&mut self, host: usize, [before, after]: [&Directory; 2]) {
        self.start(host);
        self.learn(host, before);
        self.call(host, |replica, _| replica.found_unlisted());
        self.learn(host, after);
    }

    /// Starts a store that has departed, on its old disk, and lists it again.
    pub fn rejoin(&mut self, host: usize) {
        self.start(host);
        self.learn(host, &self.relist(host, self.directory(), true));
    }

    /// Takes `host` out of the directory. `informed` is the first to know: itself, if it is running.
    pub fn depart(&mut self, host: usize, informed: usize) {
        let directory = self.relist(host, self.directory(), false);
        self.learn(informed, &directory);
    }
}
